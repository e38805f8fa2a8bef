//! Reports on hand-made run folders, whose figures are worked by hand.

mod answers;
mod folders;
mod layout;
mod measures;
mod page;
mod sweep_page;
