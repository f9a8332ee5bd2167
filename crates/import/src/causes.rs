//! What the node refuses, gathered by cause.
//!
//! A statement that fails for want of something that was itself refused is no new cause. It is *blocked* by that one's.

use std::collections::BTreeMap;
use std::fmt;

/// The kinds of object that are only counted when they go with their table.
const PARTS: [&str; 7] = [
    "comment",
    "constraint",
    "default",
    "fk constraint",
    "index",
    "sequence",
    "trigger",
];

/// One reason, with all that is left out for it.
pub struct Cause {
    reason: String,
    refused: Vec<String>,
    blocked: Vec<String>,
}

#[derive(Default)]
pub struct Causes {
    all: Vec<Cause>,
    /// The place in `all` of each object's cause, by its name with and without its schema.
    by_name: BTreeMap<String, usize>,
}

impl Causes {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Cause> {
        self.all.iter()
    }

    /// `object` is as in a step of a dump.
    pub(crate) fn add(&mut self, object: &str, reason: &str) {
        let place = missing_name(reason).and_then(|name| self.block(object, name));
        let place = place.unwrap_or_else(|| self.refuse(object, reason));
        let name = object.split('(').next().unwrap_or(object);
        let is_of_another = object.starts_with("comment ") || object.starts_with("default ");
        if let Some((_, name)) = name.rsplit_once(' ').filter(|_| !is_of_another) {
            for name in [name, name.rsplit('.').next().unwrap_or(name)] {
                self.by_name.entry(name.to_owned()).or_insert(place);
            }
        }
    }

    /// Puts `object` under the cause of the one named `needed`, if that was left out.
    pub(crate) fn block(&mut self, object: &str, needed: &str) -> Option<usize> {
        let place = *self.by_name.get(needed)?;
        let cause = &mut self.all[place];
        if !cause
            .refused
            .iter()
            .chain(&cause.blocked)
            .any(|it| it == object)
        {
            cause.blocked.push(object.to_owned());
        }
        Some(place)
    }

    fn refuse(&mut self, object: &str, reason: &str) -> usize {
        let place = self
            .all
            .iter()
            .position(|it| it.reason == reason)
            .unwrap_or(self.all.len());
        if place == self.all.len() {
            self.all.push(Cause {
                reason: reason.to_owned(),
                refused: Vec::new(),
                blocked: Vec::new(),
            });
        }
        let refused = &mut self.all[place].refused;
        if !refused.iter().any(|it| it == object) {
            refused.push(object.to_owned());
        }
        place
    }
}

/// The name in `relation "public.t" does not exist` or `function f(text) does not exist`.
fn missing_name(reason: &str) -> Option<&str> {
    let (subject, _) = reason.split_once(" does not exist")?;
    let (_, name) = subject.split_once(' ')?;
    name.trim_matches('"').split('(').next()
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: {}", self.refused.join(", "), self.reason)?;
        let (mut listed, mut counts) = (Vec::new(), BTreeMap::<&str, usize>::new());
        for object in &self.blocked {
            match PARTS.iter().find(|kind| object.starts_with(**kind)) {
                Some(kind) => *counts.entry(kind).or_default() += 1,
                None => listed.push(object.clone()),
            }
        }
        listed.extend(
            counts
                .iter()
                .map(|(kind, count)| format!("{kind} ({count})")),
        );
        if listed.is_empty() {
            return Ok(());
        }
        write!(formatter, "\n    That blocks: {}", listed.join(", "))
    }
}
