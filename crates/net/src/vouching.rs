//! What nodes say to find out whether data is safe. `fleet/safety.rs` has the rule.

use serde::{Deserialize, Serialize};
use siding_store::{BlobId, Dot, FleetId, NodeId, ScopeId, Signature};

/// So many entries fit in a notice.
pub(crate) const PAGE_ENTRIES: usize = 2048;

pub(crate) type Digest = [u8; 32];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SafetyNotice {
    /// For the depots that hold its scope, with how often it may still be passed on.
    Question(Question, u8),
    /// It goes back the way that its question came.
    Voucher(Voucher),
    /// To a depot that is to be revoked: is all that you have safe on the depots that remain?
    Leave { id: u64, remaining: Vec<NodeId> },
    /// The answer to that, which is `None` for yes.
    Word { id: u64, risk: Option<Risk> },
    /// To a depot that is to be wiped by force: take no more work, and give a `Word` once the others have what you have.
    Halt { id: u64 },
}

/// Why something is not safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Risk {
    #[error("no depot in reach has some of its work")]
    OnNoDepot,
    #[error("only one depot in reach has some of its work, and that one's latest backup lacks it")]
    OnOneDepot,
    #[error("some of its attachments are neither on two keepers, nor on one and in its backup")]
    Attachments,
    #[error("it stores strict transactions that are in doubt")]
    InDoubt,
    #[error("it cannot tell what it has, since it is damaged, catching up or was interrupted")]
    Unknown,
}

/// A write, and with it all earlier ones of its lane, or one of its large values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub(crate) dot: Dot,
    pub(crate) file: Option<BlobId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub(crate) scope: ScopeId,
    pub(crate) entries: Vec<Entry>,
}

/// Which of these do you keep?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// Random, so that no node on the way can answer with an old voucher.
    pub(crate) nonce: u64,
    pub(crate) asker: NodeId,
    pub(crate) page: Page,
    /// Or any tablet could follow the work of another region.
    pub(crate) signature: Signature,
}

/// How one depot keeps an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kept {
    Not,
    OnDisk,
    /// On its disk, and in its latest backup.
    BackedUp,
}

/// A depot's answer to a [`Question`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Voucher {
    pub(crate) question: Digest,
    pub(crate) depot: NodeId,
    /// As in a hello.
    pub(crate) incarnation: u64,
    /// For the entries in order: how they are kept, and how many in a row.
    pub(crate) runs: Vec<(Kept, u16)>,
    pub(crate) signature: Signature,
}

fn digest(context: &str, content: &impl Serialize) -> Digest {
    let bytes = postcard::to_stdvec(content).expect("ids and numbers serialise");
    blake3::derive_key(context, &bytes)
}

impl Page {
    pub(crate) fn digest(&self) -> Digest {
        digest("siding safety page", self)
    }
}

impl Question {
    /// What its asker signs, and what a voucher names it by.
    pub(crate) fn digest(fleet: FleetId, asker: NodeId, nonce: u64, page: &Page) -> Digest {
        digest("siding safety question", &(fleet.0, asker, nonce, page))
    }
}

impl Voucher {
    /// What its depot signs.
    pub(crate) fn digest(question: Digest, incarnation: u64, runs: &[(Kept, u16)]) -> Digest {
        digest("siding safety voucher", &(question, incarnation, runs))
    }
}

/// For the entries of one page.
pub(crate) fn runs_of(kept: &[Kept]) -> Vec<(Kept, u16)> {
    assert!(kept.len() <= PAGE_ENTRIES, "a run's length fits its type");
    let runs = kept.chunk_by(|one, other| one == other);
    runs.map(|run| (run[0], run.len() as u16)).collect()
}

/// How each entry is kept. Those past the last run are not.
pub(crate) fn kept_in(runs: &[(Kept, u16)]) -> impl Iterator<Item = Kept> {
    let each = runs
        .iter()
        .flat_map(|&(kept, count)| std::iter::repeat_n(kept, count.into()));
    each.chain(std::iter::repeat(Kept::Not))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of 0.6.0 sign, check and pass on these, so no later release may change them.
    #[test]
    fn what_questions_and_vouchers_sign_is_pinned() {
        let entry = Entry {
            dot: Dot::MAX,
            file: None,
        };
        let page = Page {
            scope: ScopeId(1),
            entries: vec![entry],
        };
        let question = Question::digest(FleetId([2; 32]), NodeId([3; 32]), 4, &page);
        let voucher = Voucher::digest(question, 5, &[(Kept::BackedUp, 1)]);
        assert_eq!(voucher[..8], [140, 151, 74, 136, 203, 160, 184, 200]);
    }
}
