//! The way in for this node's own transactions.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_crdt::{ScopeId, Version};
use siding_disk::Result;

use crate::input::changes::{ChangeList, Changes, stamp};
use crate::input::commit_hook::{CommitHook, Proposal, Receipt, Unchanged};
use crate::input::terms::{Source, Terms};
use crate::input::undecided::Ticket;
use crate::input::write_set::WriteSet;
use crate::read::snapshot::Snapshot;
use crate::shared::writers::Writers;
use crate::size::Size;
use crate::store::Store;
use crate::write::group::Joined;
use crate::write::merge::Publisher;
use crate::write::rehearsal::Rehearsal;

impl Store {
    /// Starts a transaction's writes. `checked` is the oldest snapshot against which it checked a constraint.
    pub fn draft(&self, checked: &Snapshot) -> WriteSet {
        WriteSet::new(
            self.shared.clone(),
            self.used_numbers.clone(),
            checked.sequence(),
        )
    }

    /// Returns once the writes are on disk and visible, all at once.
    ///
    /// [`Store::propose`] gives the transaction its version, and [`Store::decide`] writes it. In strict mode the *gate*, a
    /// [`CommitHook`], comes between the two: it sends the peers a copy, and may refuse the transaction. That has taken no
    /// positions by then, so a refused one leaves no trace.
    pub fn commit(&self, draft: WriteSet) -> Result<Receipt> {
        let gate = self.gate.read().clone();
        // A strict node that is cut off refuses even a write that changed nothing, since peers may lack the values that it found.
        if let Some(gate) = &gate
            && let Some(unchanged) = unchanged(&draft)
        {
            gate.admit_unchanged(&unchanged)?;
        }
        if draft.is_empty() {
            let sequence = self.snapshot().sequence();
            return Ok(Receipt {
                sequence,
                ..Receipt::default()
            });
        }
        let is_clients = draft.is_gated && !draft.scopes.is_empty();
        let _admitted = is_clients.then(|| self.intake.admit()).transpose()?;
        let Some(gate) = gate.filter(|_| is_clients) else {
            return self.write(self.give_version(draft)?, true);
        };

        let has_tallies = draft.has_tallies;
        let proposal = self.propose(draft)?;
        let admission = gate.admit(&proposal);
        if admission.is_err() && has_tallies {
            // A tally is one author's running total of a sum. An operator may yet settle a peer's copy of this transaction, so
            // later additions need another author, or their tally and this one would replace each other.
            self.shared.writers.write().renew_editor();
        }
        let admission = admission?;
        let receipt = self.decide(proposal)?;
        admission.confirm(&receipt)?;
        Ok(receipt)
    }

    /// The first half of [`Store::commit`], which gives the transaction its version and writes nothing.
    pub fn propose(&self, draft: WriteSet) -> Result<Proposal> {
        let mut proposal = self.give_version(draft)?;
        // Its version names the writer of its size, and cannot change once a peer has a copy.
        if proposal.size == Size::Small
            && Rehearsal::run(&self.shared, &proposal.listed, &proposal.terms, None)?.is_none()
        {
            self.make_medium(&mut proposal)?;
        }
        Ok(proposal)
    }

    fn give_version(&self, draft: WriteSet) -> Result<Proposal> {
        let mut size = draft.size()?;
        let mut changes = draft.changes;
        if size != Size::Large {
            self.shared.brake.pass(&changes.tables, changes.count);
        }
        let blob_pins = draft.blobs.install(self.blobs())?;
        let (version, ticket, writers) = self.new_version(size, draft.replaces);
        self.sign_catalog_rows(&draft.unsigned, version, &mut changes)?;
        // The catalog rows may have been just too much for a group commit.
        if !changes.are_small() {
            size = size.max(Size::Medium);
        }

        let changes_schema = changes.touch_schema();
        let (listed, runs) = if size == Size::Small {
            (changes.into_list(), Vec::new())
        } else {
            (Vec::new(), changes.into_runs()?)
        };
        let footprint = draft.footprint.filter(|_| !draft.scopes.is_empty());
        let footprint = footprint.map(|footprint| footprint.finish(draft.cells));
        if let Some(footprint) = &footprint {
            self.untrimmed_footprints.add(footprint);
        }
        let source = Source::Local {
            checked_at: draft.checked_at,
            left_scopes: left_scopes(&draft.scopes, &draft.scopes_with_writes),
            inherited: draft.inherited,
            is_clients: draft.is_gated,
            is_settled: draft.is_settled,
            version,
            proposer: writers.origin(size),
            ticket,
            footprint,
            _blob_pins: blob_pins,
        };
        Ok(Proposal {
            version,
            waited: draft.waited,
            touched_scopes: draft.touched_scopes,
            size,
            changes_schema,
            terms: Terms {
                source,
                scopes: draft.scopes,
                scope_aside: draft.scope_aside,
                drafted_at: Some(draft.drafted_at),
                needs_history: draft.needs_history,
                local: draft.local,
                ..Terms::default()
            },
            listed,
            unsigned: draft.unsigned,
            replaces: draft.replaces,
            runs,
            references: draft.references,
        })
    }

    /// Makes a medium commit, with a new version, of a small one that has proved too costly for a group.
    fn make_medium(&self, proposal: &mut Proposal) -> Result<()> {
        let (new_version, new_ticket, writers) = self.new_version(Size::Medium, proposal.replaces);
        let mut listed = std::mem::take(&mut proposal.listed);
        listed.truncate(listed.len() - proposal.unsigned.len());
        let mut changes = Changes::new(&self.shared);
        for (key, change) in listed {
            changes.add(key, change)?;
        }
        self.sign_catalog_rows(&proposal.unsigned, new_version, &mut changes)?;
        proposal.runs = changes.into_runs()?;
        assert!(!proposal.runs.is_empty(), "only rows have a cost");
        (proposal.size, proposal.version) = (Size::Medium, new_version);
        let Source::Local {
            version,
            proposer,
            ticket,
            ..
        } = &mut proposal.terms.source
        else {
            unreachable!("a proposal is local");
        };
        (*version, *ticket) = (new_version, new_ticket);
        *proposer = writers.origin(Size::Medium);
        Ok(())
    }

    /// The second half of [`Store::commit`], which writes the transaction.
    pub fn decide(&self, proposal: Proposal) -> Result<Receipt> {
        self.write(proposal, false)
    }

    /// Writes a proposal. One that `is_unseen` by anybody else may still get another size and version.
    fn write(&self, mut proposal: Proposal, is_unseen: bool) -> Result<Receipt> {
        let mut references = std::mem::take(&mut proposal.references);
        if !references.ids.is_empty() {
            references.commit = Some(self.last_commit() + 1);
        }
        if proposal.runs.is_empty() {
            let commit = (proposal.listed, proposal.terms);
            match self.queue.write(&self.pipeline, commit, is_unseen)? {
                Joined::Written(receipt) => {
                    self.blobs().announce(references);
                    return Ok(receipt);
                }
                Joined::TooCostly(request) => {
                    (proposal.listed, proposal.terms) = (request.changes, request.terms);
                    self.make_medium(&mut proposal)?;
                }
            }
        }
        let Proposal {
            terms, runs, size, ..
        } = proposal;
        self.make_room_for_layer();
        let mut publisher = if proposal.changes_schema && size == Size::Medium {
            Publisher::begin_passing_schema_commit(&self.pipeline)
        } else {
            Publisher::begin(&self.pipeline, size)
        };
        publisher.expect_commit(&terms)?;
        publisher.merge(&runs, proposal.version)?;
        drop(runs);
        let receipt = publisher.finish(terms, |_, _| Ok(()))?;
        self.blobs().announce(references);
        Ok(receipt)
    }

    /// Takes in that a peer is being sent a copy of the proposal with this version. The copy can be
    /// settled even if the proposal is dropped, so later heads must not claim to cover it.
    pub fn note_copied(&self, proposal: Version) {
        self.undecided.note_copied(proposal.time.micros);
    }

    pub fn set_gate(&self, gate: Option<Arc<dyn CommitHook>>) {
        *self.gate.write() = gate;
    }

    /// Whether commits wait at a gate.
    pub fn has_gate(&self) -> bool {
        self.gate.read().is_some()
    }

    /// The version of a transaction of this `size`, which is later than the time `replaces`, and the writers that are in use for it.
    fn new_version(&self, size: Size, replaces: u64) -> (Version, Ticket, Writers) {
        let mut clock = self.clock.lock();
        let time = clock.after((self.shared.options.clock)(), replaces);
        let ticket = self.undecided.open(time.micros);
        // A writer's times must never go back: they name its transactions, and tell which of its
        // inserts have been collected. This waits for nothing, since whatever has its version
        // keeps its writer.
        if ticket.needs_new_writers {
            self.shared.writers.write().renew();
        }
        let writers = *self.shared.writers.read();
        let author = writers.ids[size as usize];
        (Version { time, author }, ticket, writers)
    }

    fn sign_catalog_rows(
        &self,
        rows: &ChangeList,
        version: Version,
        changes: &mut Changes,
    ) -> Result<()> {
        for (key, mut change) in rows.iter().cloned() {
            stamp(&mut change, version);
            for cell in change.cells_mut() {
                if cell.seal.is_none() {
                    cell.sign(self.fleet(), key, &self.shared.key);
                }
            }
            changes.add(key, change)?;
        }
        Ok(())
    }
}

/// What the gate is told of a transaction that set out to write, if it has changed no row.
fn unchanged(draft: &WriteSet) -> Option<Unchanged<'_>> {
    Some(Unchanged {
        attempt: draft.attempt.filter(|_| draft.scopes.is_empty())?,
        scopes: &draft.touched_scopes,
        waited: draft.waited,
    })
}

/// The scopes in which a transaction says only that rows have left. The global half comes with every batch, and is left out.
fn left_scopes(scopes: &BTreeSet<ScopeId>, with_writes: &BTreeSet<ScopeId>) -> Vec<ScopeId> {
    let left = scopes.difference(with_writes).copied();
    left.filter(|scope| *scope != ScopeId::GLOBAL).collect()
}
