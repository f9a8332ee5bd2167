//! The application's queries, from `application.sql`.

use crate::harrowgate::Dataset;

pub struct Query {
    pub name: &'static str,
    /// How many keys it may read, if it needs few rows.
    pub keys_max: Option<u64>,
    text: &'static str,
}

impl Query {
    pub fn all() -> impl Iterator<Item = Self> {
        let entries = include_str!("application.sql").split("\n\n-- ").skip(1);
        entries
            .filter_map(|entry| entry.split_once('\n'))
            .map(|(heading, text)| {
                let (name, limit) = heading.split_once("; ").unwrap_or((heading, ""));
                Self {
                    name,
                    keys_max: limit.trim_end_matches(" keys").parse().ok(),
                    text,
                }
            })
    }

    /// Its text, with another key in each round.
    pub fn sql(&self, dataset: &Dataset, round: u64) -> String {
        let Some((before, rest)) = self.text.split_once(" :") else {
            return self.text.to_owned();
        };
        let (table, after) = rest.split_at(rest.find([' ', ';', ')']).unwrap_or(rest.len()));
        format!("{before} {}{after}", dataset.random_key(table, 1, round))
    }
}
