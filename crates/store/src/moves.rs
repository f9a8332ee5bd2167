//! Rows that change scope: how their cells and children follow them, and how transactions stay whole meanwhile.

pub(crate) mod authors;
pub(crate) mod borders;
pub(crate) mod follow;
pub(crate) mod forwarding;
pub(crate) mod gaining;
