//! Chooses the value of a setting that real ports, switches or NICs each have for themselves: either one for all, or
//! one for each switch.

use std::collections::BTreeMap;
use std::fmt::Display;

use super::draft::Draft;
use super::notes::{Notes, counted, some_of};

/// The values that were found, each with the places that have it.
pub(super) struct Tally<T> {
    /// What a place is, such as "port".
    noun: &'static str,
    values: Vec<(T, Vec<String>)>,
}

impl<T: PartialEq> Tally<T> {
    pub fn of(noun: &'static str) -> Self {
        Self { noun, values: Vec::new() }
    }

    /// Counts the `value` that `place` has, if it has one.
    pub fn add(&mut self, place: impl Display, value: Option<T>) {
        let Some(value) = value else { return };
        match self.values.iter_mut().find(|(known, _)| *known == value) {
            Some((_, places)) => places.push(place.to_string()),
            None => self.values.push((value, vec![place.to_string()])),
        }
    }

    /// Returns the commonest value, or the first of several that are equally common. If there are others,
    /// it notes where. `what` names the setting, and `show` words a value.
    pub fn decide_showing(
        mut self,
        what: &str,
        show: impl Fn(&T) -> String,
        notes: &mut Notes,
    ) -> Option<T> {
        self.values.sort_by_key(|(_, places)| std::cmp::Reverse(places.len()));
        let mut values = self.values.into_iter();
        let (chosen, places) = values.next()?;
        if values.len() > 0 {
            let total = places.len() + values.as_slice().iter().map(|it| it.1.len()).sum::<usize>();
            let others =
                values.map(|(value, places)| format!("{} ({})", show(&value), some_of(places)));
            notes.check(format!(
                "{what} differs, and the model has one value for all. It uses {}, as on {} of {}. \
                 Others have {}.",
                show(&chosen),
                places.len(),
                counted(total, self.noun),
                some_of(others),
            ));
        }
        Some(chosen)
    }

    pub fn decide(self, what: &str, notes: &mut Notes) -> Option<T>
    where
        T: Display,
    {
        self.decide_showing(what, T::to_string, notes)
    }
}

/// The values that were found of a setting which each switch may have for itself.
pub(super) struct SwitchTally<T> {
    noun: &'static str,
    /// Each place, with its switch and its value.
    found: Vec<(String, String, T)>,
}

/// The value of such a setting on each switch.
pub(super) struct Decision<T> {
    /// That of most places. A switch for which none was found has it too.
    pub usual: Option<T>,
    by_switch: BTreeMap<String, T>,
}

impl<T: PartialEq + Clone> SwitchTally<T> {
    /// Begins one whose places are each such a `noun`.
    pub fn of(noun: &'static str) -> Self {
        Self { noun, found: Vec::new() }
    }

    /// Counts the `value` that a `place` of `switch` has, if it has one.
    pub fn add(&mut self, switch: &str, place: impl Display, value: Option<T>) {
        self.found.extend(value.map(|it| (switch.to_owned(), place.to_string(), it)));
    }

    /// Gives each switch the value that most of its places have, and notes where values differ. `what` names the
    /// setting, and `show` words a value.
    pub fn decide_showing(
        self,
        what: &str,
        show: impl Fn(&T) -> String,
        notes: &mut Notes,
    ) -> Decision<T> {
        let usual = commonest(self.found.iter().rev().map(|it| &it.2));
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (switch, _, value) in &self.found {
            places.entry(switch).or_default().push(value);
        }
        let mut by_switch = BTreeMap::new();
        for (switch, values) in places {
            let count = |value| values.iter().filter(|&&it| Some(it) == value).count();
            let own = commonest(values.iter().rev().copied());
            let value = if count(own) > count(usual) { own } else { usual };
            by_switch.extend(value.map(|it| (switch.clone(), it.clone())));
        }
        let decision = Decision { usual: usual.cloned(), by_switch };

        let (mut odd, mut outvoted) = (Tally::of("switch"), Tally::of(self.noun));
        decision.odd().for_each(|(switch, value)| odd.add(switch, Some(value)));
        for (switch, place, value) in &self.found {
            outvoted.add(place, Some(value).filter(|&it| Some(it) != decision.at(switch)));
        }
        let listed = |tally: Tally<&T>| {
            let each = tally
                .values
                .iter()
                .map(|(value, places)| format!("{} ({})", show(value), some_of(places)));
            (!tally.values.is_empty()).then(|| some_of(each))
        };
        if let Some((others, usual)) = listed(odd).zip(usual) {
            notes.check(format!(
                "{what} differs between switches, and each keeps its own. Most have {}. Others have {others}.",
                show(usual)
            ));
        }
        if let Some(others) = listed(outvoted) {
            notes.check(format!(
                "{what} differs between the ports of a switch, and the model gives all of them that of most. \
                 So it does not use {others}."
            ));
        }
        decision
    }

    /// Gives all switches the value that most places have.
    pub fn decide_for_all(self, what: &str, notes: &mut Notes) -> Decision<T>
    where
        T: Display,
    {
        let mut tally = Tally::of(self.noun);
        self.found.iter().for_each(|(_, place, value)| tally.add(place, Some(value)));
        let usual = tally.decide(what, notes).cloned();
        let each =
            self.found.iter().filter_map(|(switch, ..)| Some((switch.clone(), usual.clone()?)));
        Decision { by_switch: each.collect(), usual }
    }

    pub fn decide(self, what: &str, notes: &mut Notes) -> Decision<T>
    where
        T: Display,
    {
        self.decide_showing(what, T::to_string, notes)
    }
}

impl<T: PartialEq> Decision<T> {
    /// Returns the value that was found on `switch`, if any was.
    pub fn at(&self, switch: &str) -> Option<&T> {
        self.by_switch.get(switch)
    }

    /// Iterates over the switches whose values are not the usual one.
    pub fn odd(&self) -> impl Iterator<Item = (&String, &T)> {
        self.by_switch.iter().filter(|it| Some(it.1) != self.usual.as_ref())
    }

    /// Has `set` put the usual value in `draft`, and every other in its switch's own part of that. Returns whether
    /// there was any value.
    pub fn write(&self, draft: &mut Draft, set: impl Fn(&mut Draft, &T)) -> bool {
        self.odd().for_each(|(switch, value)| set(draft.of_switch(switch), value));
        self.usual.iter().for_each(|value| set(draft, value));
        self.usual.is_some()
    }

    /// Does as [`Self::write`] for a setting that a preset supplies. A switch with a preset of its own needs even the
    /// usual value, or it would have that of its chip.
    pub fn write_over_presets(&self, draft: &mut Draft, set: impl Fn(&mut Draft, &T)) -> bool {
        for (switch, value) in &self.by_switch {
            if draft.has_own_preset(switch) {
                set(draft.of_switch(switch), value);
            }
        }
        self.write(draft, set)
    }
}

/// Returns the commonest of some `values`, or the last of several that are equally common.
pub(super) fn commonest<T: PartialEq>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = Vec::<(T, usize)>::new();
    for value in values {
        match counts.iter_mut().find(|(known, _)| *known == value) {
            Some((_, count)) => *count += 1,
            None => counts.push((value, 1)),
        }
    }
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(value, _)| value)
}
