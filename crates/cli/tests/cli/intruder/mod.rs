//! What `docs/security.md` promises, tried by someone who means harm.

mod run_folders;
