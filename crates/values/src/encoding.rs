//! Values as bytes of our own: cells to store and sync, keys to sort by, and rows to spill.

pub mod cell;
pub mod key;
pub mod row;
mod varint;
mod view;
