//! Finding the rows that have some terms in inverted indexes.
//!
//! Nothing says how many rows have a term. So the lists of an AND are read only up to a limit, which grows until one of them
//! ends, and a list that is far longer than that one is left out. The rows are tested anyway, and the cost follows the rarest term.

use siding_tables::{Oid, RowId};
use siding_values::terms::{Term, TermClass, Wanted};
use siding_values::{Result, Value};

use super::Run;
use super::buffer::Reservation;
use crate::plan::{Scan, Search};

const FIRST_LIMIT: usize = 256;
/// Reading so many entries costs about as much as testing one row.
const ENTRIES_PER_ROW: usize = 8;

/// An index, a part of its key, and the start of a term.
type Leaf = (Oid, usize, Term);

/// The rows that may meet the conditions, in the order of their ids. `None` if any row may.
pub fn candidates(
    search: &Search,
    scan: &Scan,
    frame: &[Value],
    run: &Run,
) -> Result<Option<Vec<RowId>>> {
    let wanted = wanted(search, frame, run)?;
    if wanted.is_anything() {
        return Ok(None);
    }
    let entries = siding_tables::Scan::lazy(&run.shared.snapshot, &scan.slots.table, &[]);
    let mut finder = Finder {
        entries,
        reservation: run.shared.memory.reserve(),
    };
    match finder.rows(&wanted, usize::MAX) {
        // Some rows have no entries, as a large value of theirs cannot be read. Other conditions may yet leave them out.
        Err(_) if finder.entries.unreadable_rows(None).is_some() => Ok(None),
        rows => rows,
    }
}

fn wanted(search: &Search, frame: &[Value], run: &Run) -> Result<Wanted<Leaf>> {
    let of_each = |parts: &[Search]| {
        parts
            .iter()
            .map(|part| wanted(part, frame, run))
            .collect::<Result<Vec<_>>>()
    };
    Ok(match search {
        Search::All(parts) => Wanted::all(of_each(parts)?),
        Search::Any(parts) => Wanted::any(of_each(parts)?),
        Search::Probe(probe) => {
            let terms = TermClass::wanted(probe.operator, &probe.operand.eval(frame, run)?, run)?;
            terms.map(&|term| (probe.index.oid, probe.part, term))
        }
    })
}

struct Finder {
    entries: siding_tables::Scan,
    reservation: Reservation,
}

impl Finder {
    /// At least the rows that have what is wanted, in order. `None` if finding them takes lists of more than `limit`.
    fn rows(&mut self, wanted: &Wanted<Leaf>, limit: usize) -> Result<Option<Vec<RowId>>> {
        crate::check_stack()?;
        let held = self.reservation.bytes();
        let rows = match wanted {
            Wanted::Leaf(leaf) => self.with_term(leaf, limit),
            Wanted::AtLeast(count, parts) if *count == parts.len() && *count > 1 => {
                self.with_all(parts, limit)
            }
            Wanted::AtLeast(count, parts) => self.with_some(*count, parts, limit),
        }?;
        self.reservation
            .resize(held + rows.as_deref().map_or(0, size_of_val))?;
        Ok(rows)
    }

    fn with_term(
        &mut self,
        (index, part, term): &Leaf,
        limit: usize,
    ) -> Result<Option<Vec<RowId>>> {
        let mut rows = Vec::new();
        self.entries.start_term(*index, *part, term)?;
        while let Some(row) = self.entries.next(&mut [])? {
            if rows.len() == limit {
                return Ok(None);
            }
            self.reservation.grow(size_of::<RowId>())?;
            rows.push(row);
        }
        rows.sort_unstable();
        rows.dedup();
        Ok(Some(rows))
    }

    fn with_some(
        &mut self,
        count: usize,
        parts: &[Wanted<Leaf>],
        limit: usize,
    ) -> Result<Option<Vec<RowId>>> {
        let mut all = Vec::new();
        for part in parts {
            let Some(mut rows) = self.rows(part, limit.saturating_sub(all.len()))? else {
                return Ok(None);
            };
            all.append(&mut rows);
        }
        all.sort();
        Ok(Some(
            all.chunk_by(PartialEq::eq)
                .filter(|it| it.len() >= count)
                .map(|it| it[0])
                .collect(),
        ))
    }

    fn with_all(&mut self, parts: &[Wanted<Leaf>], limit: usize) -> Result<Option<Vec<RowId>>> {
        let mut attempt = FIRST_LIMIT.min(limit);
        let (rarest, mut rows) = 'found: loop {
            for (place, part) in parts.iter().enumerate() {
                if let Some(rows) = self.rows(part, attempt)? {
                    break 'found (place, rows);
                }
            }
            if attempt == limit {
                return Ok(None);
            }
            attempt = attempt.saturating_mul(4).min(limit);
        };
        for part in parts[..rarest].iter().chain(&parts[rarest + 1..]) {
            if !rows.is_empty()
                && let Some(others) = self.rows(part, rows.len() * ENTRIES_PER_ROW)?
            {
                rows.retain(|row| others.binary_search(row).is_ok());
            }
        }
        Ok(Some(rows))
    }
}
