//! The way in for peers' changes.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Instant;

use siding_blobs::References;
use siding_crdt::{Dependency, ScopeId, ScopeSet, TableId, Version};
use siding_disk::{Result, share_out};

use crate::gc::live_set::LiveSet;
use crate::input::batch::{Batch, Publication};
use crate::input::changes::{Changes, join_rows};
use crate::input::overlap::{Extent, separate};
use crate::input::preview::Preview;
use crate::input::terms::{Source, Terms};
use crate::shared::pause::{PATIENCE, PausedMerges};
use crate::size::Size;
use crate::sort::run::Run;
use crate::store::Store;
use crate::store::upkeep::Upkeep;
use crate::write::group::Joined;
use crate::write::head_start::HeadStart;
use crate::write::merge::Publisher;
use crate::write::revisits::{apply_live_sets, hide, rows_gone_to, show_again};

/// A merge of this many rows puts compaction off, and can be paused.
const BURST_ROWS: usize = 8192;

/// See [`Store::precede_merges`].
pub(crate) type BeforeMerge = fn(&Store, Preview<'_>) -> Result<()>;
/// See [`Store::follow_merges`].
pub(crate) type AfterMerge = Box<dyn Fn(Instant, u64) + Send + Sync>;

/// A publication, taken apart for the write path.
struct Incoming {
    changes: Vec<Changes>,
    terms: Terms,
    /// Of its items or of its heads, whichever are more.
    count: usize,
    extent: Extent,
    gained: Option<ScopeSet>,
    shown_again: BTreeSet<ScopeId>,
    hides: BTreeSet<ScopeId>,
    live_sets: Vec<LiveSet>,
}

impl Incoming {
    fn tables(&self) -> BTreeSet<TableId> {
        self.changes
            .iter()
            .flat_map(|it| &it.tables)
            .copied()
            .collect()
    }

    fn hides_the_same(&self) -> bool {
        self.shown_again.is_empty() && self.hides.is_empty()
    }

    /// Whether it may be fit for a group commit, as far as can be told without reading its rows here.
    fn seems_small(&self, small_rows: usize) -> bool {
        let only_adds_rows =
            self.gained.is_none() && self.hides_the_same() && self.live_sets.is_empty();
        only_adds_rows && self.count <= small_rows && self.changes.iter().all(Changes::are_small)
    }
}

impl Store {
    pub fn batch(&self) -> Batch {
        Batch {
            changes: Changes::new(&self.shared),
            scopes: BTreeSet::new(),
            extent: Extent::default(),
            references: References::default(),
            unmarked: Default::default(),
            clock: self.shared.options.clock.clone(),
            burst: self.shared.deferred_compaction.burst(),
            row_ids: self.row_ids.clone(),
            foreign_series: Box::default(),
        }
    }

    /// The same for a sender whose schema may be used before its rights are judged. If this is the store's first copy, spare
    /// cores then do much of the merge's work while the batch fills.
    pub fn trusted_batch(&self) -> Batch {
        let mut batch = self.batch();
        let head_start = HeadStart::new(&self.shared, self.next_note_number());
        batch.changes.listener = head_start.map(|it| Box::new(it) as _);
        batch
    }

    /// Merges peers' changes. Returns once they are on disk and visible, all at once and with their index entries.
    /// It takes no row lock, and a small publication does not wait for a large one, unless the rows that it
    /// touches here turn out to be many or huge.
    pub fn publish(&self, mut publication: Publication) -> Result<()> {
        // An update by 0.3.0 or earlier must be marked before it loses, or it would not be listed.
        let meeting = self.first_meetings.begin(self, &mut publication)?;
        let began = Instant::now();
        let first_note = self.next_note_number();
        let _running = self.running_merges.enter(began, self.snapshot().sequence());
        let (began, first_note) = HeadStart::earliest(&publication).unwrap_or((began, first_note));
        // A peer has writes of ours that we lack only if this folder was restored or cloned.
        let mut returned = self.returned_heads(&publication)?;
        let returns_own_writes = !returned.is_empty();
        if publication.is_backup {
            // A backup has its own record of which peers had those writes.
            returned.clear();
        }
        // `tables` saves here what a peer's drop or cast is about to erase.
        if let Some(before_merge) = self.before_merge.get() {
            before_merge(self, Preview(&mut publication.batches))?;
        }
        let references = publication.take_references();
        // The merge may bring back what a salvage has listed as lost.
        let upkeep = Upkeep::begin(self, &publication)?;

        let merged = self.merge(publication, returned);
        if merged.is_ok() {
            self.blobs().announce(references);
        }
        upkeep.finish(&merged);
        merged?;
        self.assert_collected_rows_are_dead()?;
        if let Some(meeting) = meeting {
            meeting.finish(self.snapshot().sequence());
        }

        if returns_own_writes {
            self.own_merges.fetch_add(1, Ordering::AcqRel);
        }
        // `tables` sees to the schema, the sequences and any notes that cannot wait, before the peer gets its acknowledgement.
        if let Some(after_merge) = self.after_merge.get() {
            after_merge(began, first_note);
        }
        Ok(())
    }

    /// Has a large merge leave the processor to the caller until the result is dropped. It does so only in its first half minute,
    /// and not while another change waits for it. No compaction begins for a few seconds either.
    pub fn pause_merges(&self) -> PausedMerges<'_> {
        let shared = &*self.shared;
        (shared.deferred_compaction).expect_merge(&shared.engine, shared.options.threads);
        shared.pause.request()
    }

    /// Writes `publication`, in a group commit if it is small and to the side if not. `returned` are as in [`Terms`].
    pub(super) fn merge(&self, publication: Publication, returned: Vec<Dependency>) -> Result<()> {
        let mut incoming = self.take_apart(publication, returned)?;
        if incoming.seems_small(self.shared.options.small_rows) {
            self.shared.brake.pass(&incoming.tables(), incoming.count);
            let rows = join_rows(incoming.changes.into_iter().flat_map(Changes::into_list));
            let merge = (rows, incoming.terms);
            let Joined::TooCostly(too_large) = self.queue.write(&self.pipeline, merge, true)?
            else {
                return Ok(());
            };
            let mut changes = Changes::new(&self.shared);
            for (key, change) in too_large.changes {
                changes.add(key, change)?;
            }
            incoming.changes = vec![changes];
            incoming.terms = too_large.terms;
        }
        self.merge_large(incoming)
    }

    fn merge_large(&self, mut incoming: Incoming) -> Result<()> {
        let shared = &*self.shared;
        if let Some(gained) = &incoming.gained {
            incoming.changes.extend(rows_gone_to(shared, gained)?);
        }
        let _under_way = shared.large_merges.read();
        self.make_room_for_layer();
        self.provide_loose_filter(incoming.count);
        let tables = incoming.tables();
        let hides_the_same = incoming.hides_the_same();
        let head_start = HeadStart::take_from(&mut incoming.changes)?;
        let mut runs = self.sort(incoming.changes, incoming.count)?;
        let _in_burst = (incoming.count >= BURST_ROWS).then(|| {
            let compaction = &shared.deferred_compaction;
            compaction.begin_merge(&shared.engine, incoming.count, shared.options.threads)
        });
        let mut publisher = if hides_the_same {
            Publisher::begin_merge(&self.pipeline, tables)
        } else {
            Publisher::begin(&self.pipeline, Size::Large)
        };

        publisher.head_start = head_start;
        if incoming.count >= BURST_ROWS {
            publisher.patient_until = Some(Instant::now() + PATIENCE);
        }
        let staged = &mut publisher.staged;
        runs.extend(show_again(shared, staged, &incoming.shown_again)?);
        runs.extend(hide(shared, staged, &incoming.hides)?);
        runs.extend(apply_live_sets(shared, staged, incoming.live_sets)?);
        if let Some(gained) = &incoming.gained {
            staged.plan.holdings = staged.plan.holdings.union(gained);
        }
        staged.plan.mends = incoming.terms.mends;
        staged.plan.extent = incoming.extent;
        if let Source::Peer { heads } = &incoming.terms.source {
            publisher.expect_heads(heads)?;
        }
        publisher.merge(&runs, Version::PENDING)?;
        drop(runs);
        publisher.finish(incoming.terms, |_, _| Ok(())).map(drop)
    }

    fn take_apart(&self, publication: Publication, returned: Vec<Dependency>) -> Result<Incoming> {
        let Publication {
            batches,
            mut heads,
            mends,
            ..
        } = publication;
        let is_behind_heads = mends.is_some() || heads.is_empty() || self.needs_salvage();
        // No peer can have more of this run's writers than the store does.
        let own = self.writers();
        heads.retain(|(_, writer), _| !own.contains(writer));
        let mut scopes: BTreeSet<_> = heads.keys().map(|(scope, _)| *scope).collect();
        scopes.extend(batches.iter().flat_map(|batch| &batch.scopes));
        let count = heads.len().max(batches.iter().map(Batch::len).sum());
        let mut batches = Vec::from_iter(batches.into_iter().map(|it| (it.changes, it.extent)));
        let extent = separate(&self.shared, &mut batches)?;
        Ok(Incoming {
            changes: batches.into_iter().map(|(changes, _)| changes).collect(),
            terms: Terms {
                source: Source::Peer { heads },
                scopes,
                mends,
                is_behind_heads,
                must_bring_no_doubt: publication.must_bring_no_doubt,
                is_reissue: publication.is_reissue,
                local: publication.local,
                returned,
                ..Terms::default()
            },
            count,
            extent,
            gained: publication.gained,
            shown_again: publication.shown_again,
            hides: publication.hides,
            live_sets: publication.live_sets,
        })
    }

    /// Sorts what is left to sort of `changes`, which have `count` items.
    fn sort(&self, changes: Vec<Changes>, count: usize) -> Result<Vec<Run>> {
        let threads = changes
            .len()
            .clamp(1, self.shared.options.threads_for(count * 128));
        let sorted = share_out(threads, changes.into_iter().map(Ok), |changes| {
            changes.map(Changes::into_runs).collect::<Result<Vec<_>>>()
        })?;
        Ok(sorted.into_iter().flatten().flatten().collect())
    }

    /// The heads of this very node in which `publication` is ahead, in order.
    fn returned_heads(&self, publication: &Publication) -> Result<Vec<Dependency>> {
        let snapshot = self.snapshot();
        let mut returned = Vec::new();
        for (&(scope, writer), head) in &publication.heads {
            if head.origin.node == self.node() {
                let known = snapshot.head(scope, writer)?;
                if known.is_none_or(|known| known.position < head.position) {
                    returned.push(Dependency {
                        scope,
                        writer,
                        position: head.position,
                    });
                }
            }
        }
        Ok(returned)
    }

    /// How many merges of this run have brought writes of this very node that it lacked. Any at all
    /// show that the data directory was restored, or has a clone.
    pub fn own_merges(&self) -> u64 {
        self.own_merges.load(Ordering::Acquire)
    }

    /// Has [`Store::publish`] call `before_merge` first, with no lock held. What that commits is on disk before the merge
    /// erases anything. If it fails, the merge is called off.
    pub fn precede_merges(&self, before_merge: BeforeMerge) {
        self.before_merge.get_or_init(|| before_merge);
    }

    /// Has [`Store::publish`] call `after_merge` before it returns, with no lock held and with the time at which it began and
    /// the lowest number that its notes can have. What that commits is therefore in place before the merge is acknowledged.
    pub fn follow_merges(&self, after_merge: impl Fn(Instant, u64) + Send + Sync + 'static) {
        let is_first = self.after_merge.set(Box::new(after_merge)).is_ok();
        assert!(is_first, "only one caller follows the merges");
    }
}
