//! The order in which a search opens dearer kinds of candidate, while none passes.

use super::candidate::Expense;
use super::proposer::Scope;
use crate::changes::{Catalogue, Class};

/// A part of the search in which nothing passes yet.
#[derive(Clone, Copy)]
pub(super) struct Stage {
    /// What the proposers are asked for, or `None` if the stage searches the purchases instead.
    pub scope: Option<Scope>,
    /// It ends at the latest when this share of the runs for exploring has been spent.
    pub until_share: f64,
    /// Whether it ends after its first round.
    pub is_one_round: bool,
}

impl Stage {
    /// The stages of a search in these `catalogues`, from the last to the first.
    pub fn all(catalogues: &[Catalogue]) -> Vec<Self> {
        let changes = catalogues.iter().flat_map(Catalogue::changes);
        let mut classes = Vec::from_iter(changes.map(|it| it.class).chain([Class::Setting]));
        classes.sort();
        classes.dedup();
        let scope =
            |class, is_last_resort| Some(Scope { class, cheaper_than: None, is_last_resort });
        let dearest = classes[classes.len() - 1];
        let mut scopes = Vec::from_iter(classes.iter().map(|&class| scope(class, false)));
        if dearest == Class::Hardware {
            scopes.push(None);
        }
        // Each stage but the last may spend half of what the earlier ones have left at the least.
        let share =
            |number| if number == scopes.len() { 1.0 } else { 1.0 - 1.0 / f64::from(1 << number) };
        let stage =
            |(number, &scope)| Self { scope, until_share: share(number), is_one_round: false };
        let mut stages = Vec::from_iter((1..).zip(&scopes).map(stage));
        stages.push(Self { scope: scope(dearest, true), until_share: 1.0, is_one_round: false });
        stages.reverse();
        stages
    }

    /// One round of settings on standard hardware. A pass there saves the runs with special hardware,
    /// which could not be cheaper and mostly take several times as long.
    pub fn on_standard_hardware() -> Self {
        let scope = Scope {
            class: Class::Setting,
            cheaper_than: Some(Expense::SPECIAL_SETTINGS),
            is_last_resort: false,
        };
        Self { scope: Some(scope), until_share: 1.0, is_one_round: true }
    }

    /// What it may change, in words.
    pub fn subject(self) -> &'static str {
        match self.scope.map_or(Class::Hardware, |it| it.class) {
            Class::Setting => "settings",
            Class::Placement => "settings or placement",
            Class::Hardware => "settings, placement or hardware",
        }
    }
}
