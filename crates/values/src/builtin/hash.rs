//! `hashtext`, with which applications make advisory lock keys and choose shards, so its values must be PostgreSQL's.
//! It is Bob Jenkins's lookup3, with PostgreSQL's seed.

use crate::Library;

const SEED: u32 = 0x9e37_79b9 + 3_923_095;

pub(super) fn declare(library: &mut Library) {
    library.scalar("hashtext(text) -> int4", |call| {
        Ok((lookup3(call.text(0).as_bytes()) as i32).into())
    });
}

fn lookup3(bytes: &[u8]) -> u32 {
    let mut state = [SEED.wrapping_add(bytes.len() as u32); 3];
    let (blocks, tail) = bytes.as_chunks::<12>();
    for block in blocks {
        absorb(&mut state, block);
        for (round, rotation) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
            let [own, next, previous] = [0, 1, 2].map(|offset| (round + offset) % 3);
            state[own] =
                state[own].wrapping_sub(state[previous]) ^ state[previous].rotate_left(rotation);
            state[previous] = state[previous].wrapping_add(state[next]);
        }
    }
    // The lowest byte of the last word is left free.
    let mut last = [0; 12];
    tail.iter()
        .enumerate()
        .for_each(|(index, &byte)| last[index + usize::from(index >= 8)] = byte);
    absorb(&mut state, &last);
    for (round, rotation) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let [own, previous] = [2, 1].map(|offset| (round + offset) % 3);
        state[own] =
            (state[own] ^ state[previous]).wrapping_sub(state[previous].rotate_left(rotation));
    }
    state[2]
}

fn absorb(state: &mut [u32; 3], block: &[u8; 12]) {
    for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
        *word = word.wrapping_add(u32::from_le_bytes(*bytes));
    }
}
