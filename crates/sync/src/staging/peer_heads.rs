//! What a round tells of how far its peer has each lane: by the comparison, by the peer's batches and by its acknowledgements.
//!
//! The store needs it to [judge updates](Witness) of 0.3.0 and earlier. It is kept only in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use siding_store::{ComparedHeads, Dependency, NodeId, Seq, Witness};

use crate::proto::manifest::{Lane, Manifest};

/// All transfers of the round share one.
pub(crate) struct PeerHeads {
    /// A batch can begin before the comparison has ended here.
    compared: Mutex<Option<Arc<ComparedHeads>>>,
    /// A step names only its own lanes, so this has those of all batches and promises so far.
    ahead: Mutex<Arc<BTreeMap<Lane, Seq>>>,
    /// Whether the round's batches wait for the comparison. Without it, every old update that they beat would pass for unseen.
    is_awaited: AtomicBool,
}

/// Those of each peer's latest comparison, for the transfers that have come in no round or before its comparison ended.
#[derive(Default)]
pub(crate) struct LatestHeads(Mutex<HashMap<NodeId, Weak<PeerHeads>>>);

impl PeerHeads {
    pub(crate) fn new(is_awaited: bool) -> Self {
        Self {
            compared: Mutex::default(),
            ahead: Mutex::default(),
            is_awaited: is_awaited.into(),
        }
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited.load(Ordering::Acquire)
    }

    /// For when the comparison or its round has ended. Tells whether any batch may have waited.
    pub(crate) fn end_wait(&self) -> bool {
        self.is_awaited.swap(false, Ordering::AcqRel)
    }

    pub(crate) fn note_batch(&self, manifest: &Manifest) {
        // This node has yet to hear that its sender has applied those.
        if !manifest.is_relayed {
            self.note_ends(manifest.spans.iter().map(|it| (it.lane, it.to)));
        }
    }

    /// Takes in that the peer has each of these lanes so far.
    pub(crate) fn note_ends(&self, ends: impl IntoIterator<Item = (Lane, Seq)>) {
        let mut ahead = self.ahead.lock();
        let ahead = Arc::make_mut(&mut ahead);
        for (lane, end) in ends {
            let position = ahead.entry(lane).or_default();
            *position = end.max(*position);
        }
    }

    /// Takes in that the peer has all of this node's snapshot `sequence`.
    pub(crate) fn note_applied(&self, sequence: u64) {
        if let Some(compared) = &mut *self.compared.lock() {
            let compared = Arc::make_mut(compared);
            compared.sequence = sequence;
            compared.behind.clear();
        }
    }
}

impl LatestHeads {
    pub(crate) fn note_comparison(
        &self,
        peer: NodeId,
        heads: &Arc<PeerHeads>,
        compared: ComparedHeads,
    ) {
        *heads.compared.lock() = Some(Arc::new(compared));
        self.0.lock().insert(peer, Arc::downgrade(heads));
    }

    /// What is known of the node that has `sent` these heads, in the round that has `of_round` or in another.
    pub(crate) fn witness(
        &self,
        sender: NodeId,
        of_round: Option<&Arc<PeerHeads>>,
        sent: impl Iterator<Item = Dependency>,
    ) -> Witness {
        let known = of_round.filter(|it| it.compared.lock().is_some()).cloned();
        let known = known.or_else(|| self.0.lock().get(&sender)?.upgrade());
        let known = known.as_deref();
        Witness {
            sender,
            compared: known.and_then(|it| it.compared.lock().clone()),
            ahead: known.map(|it| it.ahead.lock().clone()).unwrap_or_default(),
            sent: sent.collect(),
        }
    }
}
