//! The rule for letting go of a copy. Receipts apply it to attachments, and `net`'s vouchers to everything else.

/// Whether something is *safe* that so many `depots` have. No single loss or restore of a node can then take it.
/// It `is_backed_up` if the latest backup of one of those has it too.
pub fn is_safe(depots: usize, is_backed_up: bool) -> bool {
    depots + usize::from(is_backed_up && depots > 0) >= 2
}
