//! The switch for assertions that only tests turn on. They are slow, and a forged batch can break them, which must not cause a panic.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

static ARE_CHECKED: LazyLock<AtomicBool> =
    LazyLock::new(|| AtomicBool::new(std::env::var_os("SIDING_CHECK_INVARIANTS").is_some()));

/// Has every store of this process assert its invariants from now on, as `SIDING_CHECK_INVARIANTS` does.
pub fn check_invariants() {
    ARE_CHECKED.store(true, Ordering::Relaxed);
}

pub(crate) fn are_checked() -> bool {
    ARE_CHECKED.load(Ordering::Relaxed)
}
