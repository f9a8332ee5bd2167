//! Clients of values that the database derives: converted columns, and a materialized view.
//!
//! The founder keeps changing the types of two columns of `gauges`, and each change adds one to
//! both. `steps` defaults to the number of changes so far. So if every write is converted exactly
//! once by each change that its node had not heard of, all rows have the same `steps`, and `level`
//! is that number plus what was written.
//!
//! The materialized view `totals` counts the rows of `cells` by region, and any node refreshes it.

use postgres::Client;
use rand::prelude::*;

use super::Clients;
use crate::faults::machines::FOUNDER;
use crate::faults::record::{Derived, Event, Failure, GAUGES_PER_REGION, LEVEL_UNIT};
use crate::faults::sql::numbers;

const TYPES: [&str; 3] = ["text", "numeric", "bigint"];

impl Clients {
    /// Only the founder does this, so that the changes have one order.
    pub(super) fn convert_gauges(&self, random: &mut StdRng) {
        let name = TYPES[random.random_range(0..TYPES.len())];
        self.attempt(FOUNDER, true, |client| {
            let steps = numbers(client, "SELECT max(steps::bigint) + 1 FROM gauges")?[0][0];
            Ok(client.batch_execute(&format!(
                "ALTER TABLE gauges ALTER steps DROP DEFAULT;
                 ALTER TABLE gauges ALTER steps TYPE {name} USING steps::bigint + 1,
                                    ALTER level TYPE {name} USING level::bigint + 1;
                 ALTER TABLE gauges ALTER steps SET DEFAULT {steps}"
            ))?)
        });
    }

    /// Writes on some node, and then reads there.
    pub(super) fn use_derived_values(&self, random: &mut StdRng) {
        let node = random.random_range(0..self.members.len());
        let member = &self.members[node];
        let region = member.regions[random.random_range(0..member.regions.len())];
        let number = random.random_range(0..GAUGES_PER_REGION);
        let amount = LEVEL_UNIT * random.random_range(1..1000);
        let sql = match random.random_range(0..5) {
            // A refresh may write both the view's rows and its definition, which are in two scopes.
            0 if !member.keeps_to_one_region => "REFRESH MATERIALIZED VIEW totals".to_owned(),
            1 | 2 => format!("INSERT INTO gauges (region) VALUES ({region})"),
            _ => format!(
                "UPDATE gauges SET level = steps::bigint + {amount} WHERE region = {region} AND number = {number}"
            ),
        };
        self.attempt(node, true, |client| Ok(client.batch_execute(&sql)?));
        self.attempt(node, false, |client| {
            let gauges = "SELECT DISTINCT steps, coalesce(level::bigint - steps::bigint, 0), (level IS NULL AND number IS NOT NULL)::int FROM gauges";
            let derived = Derived {
                node,
                gauges: numbers(client, gauges)?,
                totals: numbers(client, "SELECT region, cells FROM totals")?,
                end: self.recorder.now(),
            };
            self.recorder.add(&Event::Derived(derived));
            Ok(())
        });
    }

    /// Records the error, if there is one.
    fn attempt(
        &self,
        node: usize,
        is_write: bool,
        work: impl FnOnce(&mut Client) -> Result<(), Failure>,
    ) {
        let Some(mut client) = self.connect(node) else {
            return;
        };
        let _turn = is_write.then(|| self.turnstiles[node].read());
        let start = self.recorder.now();
        if let Err(failure) = work(&mut client) {
            self.recorder.add(&Event::FailedDerived {
                node,
                start,
                end: self.recorder.now(),
                is_write,
                failure,
            });
        }
    }
}
