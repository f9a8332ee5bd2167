//! The questions that this node has asked, and each depot's latest answer. A restart forgets them.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Instant;

use parking_lot::Mutex;
use siding_members::Member;
use siding_store::NodeId;

use crate::node::Node;
use crate::signal::Signal;
use crate::vouching::{Digest, Kept, Page, Voucher, kept_in};

/// How many of the latest questions are remembered, and with them the vouchers for their pages.
const QUESTIONS_MAX: usize = 2048;

#[derive(Default)]
pub(crate) struct Vouchers {
    state: Mutex<State>,
    pub arrivals: Signal,
    /// Held while the way back of a peer's question is noted.
    pub routing: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The oldest first.
    questions: VecDeque<Asked>,
    /// By page and depot.
    answers: HashMap<Digest, BTreeMap<NodeId, Answer>>,
}

#[derive(Clone, Copy)]
struct Asked {
    question: Digest,
    page: Digest,
    at: Instant,
}

#[derive(Clone)]
struct Answer {
    asked_at: Instant,
    runs: Vec<(Kept, u16)>,
    tenure: Tenure,
}

/// It changes whenever a depot may have given a scope up, even if it has that again.
#[derive(Clone, Copy, PartialEq)]
struct Tenure {
    rescoping: Option<u32>,
    retaken_at: Option<u64>,
}

impl Tenure {
    fn of(depot: &Member) -> Self {
        Self {
            rescoping: depot.rescoping,
            retaken_at: depot.retaken_at,
        }
    }
}

impl Vouchers {
    pub(super) fn note_question(&self, question: Digest, page: &Page) {
        let (page, at) = (page.digest(), Instant::now());
        let state = &mut *self.state.lock();
        state.questions.push_back(Asked { question, page, at });
        if state.questions.len() > QUESTIONS_MAX
            && let Some(oldest) = state.questions.pop_front()
            && state.questions.iter().all(|it| it.page != oldest.page)
        {
            state.answers.remove(&oldest.page);
        }
    }

    pub(super) fn has_asked(&self, question: Digest) -> bool {
        let state = self.state.lock();
        state.questions.iter().any(|it| it.question == question)
    }

    pub(super) fn was_asked_since(&self, page: &Page, since: Instant) -> bool {
        let (page, state) = (page.digest(), self.state.lock());
        let mut recent = state.questions.iter().rev().take_while(|it| it.at >= since);
        recent.any(|it| it.page == page)
    }

    /// Takes in a voucher whose signature is that of `depot`.
    pub(super) fn keep(&self, voucher: Voucher, depot: &Member) {
        let state = &mut *self.state.lock();
        let mut questions = state.questions.iter();
        let Some(asked) = questions.rfind(|it| it.question == voucher.question) else {
            return;
        };
        let answers = state.answers.entry(asked.page).or_default();
        let known = answers.get(&depot.node);
        if known.is_none_or(|known| known.asked_at < asked.at) {
            let answer = Answer {
                asked_at: asked.at,
                runs: voucher.runs,
                tenure: Tenure::of(depot),
            };
            answers.insert(depot.node, answer);
            self.arrivals.raise();
        }
    }

    /// Takes in that the folder of `depot` has gone back.
    pub fn forget(&self, depot: NodeId) {
        for answers in self.state.lock().answers.values_mut() {
            answers.remove(&depot);
        }
    }

    /// How each of `depots` keeps the entries of `page`, if it has answered a question from the time `since` on, or with none, ever.
    pub(super) fn answers(
        &self,
        node: &Node,
        page: &Page,
        depots: &BTreeSet<NodeId>,
        since: Option<Instant>,
    ) -> Vec<Vec<Kept>> {
        let digest = page.digest();
        let known = self.state.lock().answers.get(&digest).cloned();
        let mut answers = Vec::new();
        for (depot, answer) in known.unwrap_or_default() {
            let tenure = node.authority.member(depot).map(|it| Tenure::of(&it));
            if depots.contains(&depot)
                && tenure == Some(answer.tenure)
                && since.is_none_or(|since| answer.asked_at >= since)
            {
                answers.push(kept_in(&answer.runs).take(page.entries.len()).collect());
            }
        }
        answers
    }
}
