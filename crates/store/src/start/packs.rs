//! Moving rows into segments from the packs that RocksDB held up to format 11, each under the key of its window.
//!
//! A loose key beat its pack, and beats a segment just the same. So those stay as they are, and all packs become one layer.

use siding_disk::Result;

use crate::keys;
use crate::options::Options;
use crate::packs::Window;
use crate::packs::unpack_each;
use crate::rocks::engine::{Engine, Writes};
use crate::rocks::errors::from_rocksdb;
use crate::segments::list::Swap;
use crate::segments::writer::SegmentBuilder;
use crate::start::progress::Progress;

pub(super) fn move_into_segments(
    engine: &Engine,
    options: &Options,
    progress: &Progress,
) -> Result<()> {
    let mut reading = rocksdb::ReadOptions::default();
    reading.set_total_order_seek(true);
    reading.set_iterate_range([keys::DOCUMENT]..[keys::DOCUMENT + 1]);
    reading.fill_cache(false);
    let stored = (engine.db).iterator_opt(rocksdb::IteratorMode::Start, reading);
    let packs = stored.filter_map(|entry| match entry {
        Ok((key, pack)) => Some(Ok((Window::of_pack(&key)?, pack))),
        Err(error) => Some(Err(from_rocksdb(error))),
    });
    let (mut packs, folder) = (packs.peekable(), &engine.segment_folder);
    let (rank, segment_bytes) = (folder.next_number(), engine.segment_bytes(options));
    let mut rows = 0u64;
    while packs.peek().is_some() {
        let builder = SegmentBuilder::new(folder.create(rank)?);
        let (mut part, mut writes) = (builder.part(), Writes::default());
        for pack in packs.by_ref() {
            let (window, pack) = pack?;
            for (key, record) in unpack_each(window, &pack)? {
                part.add(&key, &record)?;
                rows += 1;
            }
            writes.delete_key(window.key());
            progress.say(|| format!("step 1 of 4, {rows} rows moved"));
            if part.bytes() >= segment_bytes {
                break;
            }
        }
        let mut swap = Swap::default();
        swap.added.extend(builder.finish(vec![part.finish()?])?);
        swap.added.iter().try_for_each(|it| it.file().sync())?;
        folder.sync()?;
        swap.write(&mut writes);
        engine.swap_segments(&swap, || engine.write(writes))?;
    }
    Ok(())
}

/// Until a compaction has dropped the deleted packs, they take half of the folder, and every merge steps over them.
/// Without room for one, that is left to the node.
pub(super) fn free_packs(engine: &Engine) -> Result<()> {
    if engine.layers().layers().is_empty() {
        return Ok(());
    }
    engine.flush()?;
    match engine.compact_all() {
        // One that has met damage leaves the twin as it was, too.
        Err(error) if error.is_bad_disk() => Ok(()),
        compacted => compacted,
    }
}
