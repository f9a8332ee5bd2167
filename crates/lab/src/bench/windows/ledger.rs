//! Small transactions that are spread through a backlog. They say how much of it a node shows, and
//! whether it shows any of them in part.

use anyhow::{Result, ensure};
use postgres::Client;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harrowgate::Region;

pub(super) const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, region_id int NOT NULL, ledger int, amount int, changes int);
    SELECT siding.set_scope_column('accounts', 'region_id');
    CREATE TABLE transfers (ledger int, number int, region_id int NOT NULL, PRIMARY KEY (ledger, number));
    SELECT siding.set_scope_column('transfers', 'region_id')";
/// A scope that accounts move into and out of, and that has no other rows.
pub(super) const STORES: Region = 99;
/// Few, so that later transfers overwrite most of what earlier ones wrote.
const ACCOUNTS: u32 = 20;

/// The accounts that one node writes.
#[derive(Clone, Copy)]
pub(super) struct Ledger {
    pub(super) number: u32,
    pub(super) region: Region,
    pub(super) transfers: usize,
    pub(super) has_moves: bool,
}

impl Ledger {
    pub(super) fn open(self, client: &mut Client) -> Result<()> {
        let Self { number, region, .. } = self;
        Ok(client.batch_execute(&format!(
            "INSERT INTO accounts SELECT {number} * {ACCOUNTS} + n - 1, {region}, {number}, 0, 0
             FROM generate_series(1, {ACCOUNTS}) n"
        ))?)
    }

    /// Commits the transfer at this position.
    pub(super) fn transfer(self, client: &mut Client, position: usize) -> Result<()> {
        let Self { number, region, .. } = self;
        let mut random = SmallRng::seed_from_u64(position as u64);
        let from = random.random_range(0..ACCOUNTS);
        let to = (from + random.random_range(1..ACCOUNTS)) % ACCOUNTS;
        let amount = random.random_range(1..1000);
        let also = if self.has_moves {
            format!(", region_id = {region} + {STORES} - region_id")
        } else {
            String::new()
        };
        let first = number * ACCOUNTS;
        Ok(client.batch_execute(&format!(
            "UPDATE accounts SET amount = amount - {amount}, changes = changes + 1 WHERE id = {first} + {from};
             UPDATE accounts SET amount = amount + {amount}, changes = changes + 1{also} WHERE id = {first} + {to};
             INSERT INTO transfers VALUES ({number}, {position} + 1, {region})"
        ))?)
    }

    /// The share of the transfers that one snapshot shows. They must be whole, and the oldest.
    pub(super) fn share_shown(self, client: &mut Client) -> Result<f64> {
        let query = "
            SELECT * FROM
                (SELECT count(*), sum(amount), sum(changes) FROM accounts WHERE ledger = $1) a,
                (SELECT count(*), coalesce(max(number), 0)::bigint FROM transfers WHERE ledger = $1) t";
        let row = client.query_one(query, &[&(self.number as i32)])?;
        let [accounts, balance, changes, transfers, last] =
            std::array::from_fn(|column| row.get::<_, Option<i64>>(column).unwrap_or(0));
        ensure!(
            accounts == i64::from(ACCOUNTS)
                && balance == 0
                && changes == 2 * transfers
                && last == transfers,
            "a transaction is torn: {accounts} accounts with a balance of {balance} and {changes} changes, \
             beside {transfers} transfers up to number {last}"
        );
        Ok(transfers as f64 / self.transfers as f64)
    }
}
