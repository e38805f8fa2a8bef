//! State for each priority that most ports never need.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::ids::Priority;

/// A state whose first value is a constant.
pub(super) trait Initial: Copy + 'static {
    const INITIAL: &Self;
}

/// A value for each priority. They take memory only once one of them has been borrowed mutably.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct ByPriority<T>(Option<Box<[T; Priority::CLASSES]>>);

impl<T> Default for ByPriority<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> ByPriority<T> {
    /// Whether every value is known to be the initial one.
    pub fn is_untouched(&self) -> bool {
        self.0.is_none()
    }
}

impl<T: Initial> Index<Priority> for ByPriority<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, priority: Priority) -> &T {
        self.0.as_ref().map_or(T::INITIAL, |all| &all[priority.index()])
    }
}

impl<T: Initial> IndexMut<Priority> for ByPriority<T> {
    #[inline(always)]
    fn index_mut(&mut self, priority: Priority) -> &mut T {
        &mut self.0.get_or_insert_with(allocate)[priority.index()]
    }
}

#[cold]
fn allocate<T: Initial>() -> Box<[T; Priority::CLASSES]> {
    Box::new([*T::INITIAL; _])
}
