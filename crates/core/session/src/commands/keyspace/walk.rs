//! A walk over the ring. It asks for as many ranges at once as it expects to need, so a page takes about two round trips.

use std::collections::VecDeque;

use cellmesh_crdt::Position;
use cellmesh_map::Stretch;
use cellmesh_resp::Reply;

use super::{Demand, stretch_of_pattern};
use crate::connection::{Port, ReadMode, Session};
use crate::forward::{Failure, decode_value};
use crate::leaders::walks::{self, WalkStep};
use crate::work::{Filter, Page, Purpose, Scan, is_at_cursor};

/// The keys that one round may look at beyond its first step, in pages.
const PAGES_PER_ROUND: usize = 4;

/// A walk from `from` on, until about `count` keys have been seen. It also ends after as many hidden ones, or a replica's page of them.
pub(crate) struct Walk {
    pub from: Position,
    pub count: usize,
    pub filter: Filter,
    pub purpose: Purpose,
    /// Whether it passes over the ranges that this cell does not serve.
    pub is_held_only: bool,
    /// Whether each step goes to its leader.
    pub is_led: bool,
    /// What it covers, in order.
    pub within: Vec<Stretch>,
}

/// What is left of one range, and its next page if that has come.
type Step = (Stretch, Option<Result<Page, Failure>>);

impl Walk {
    pub fn everything(filter: Filter, purpose: Purpose) -> Self {
        Self {
            from: Position(0),
            count: usize::MAX,
            filter,
            purpose,
            is_held_only: false,
            is_led: false,
            within: vec![Stretch::RING],
        }
    }

    /// The same over what this session's listings cover.
    pub fn of(self, session: &Session) -> Self {
        Self { within: session.listed_stretches(), ..self }
    }

    /// The pages joined into one, whose `next` is the cursor.
    pub async fn run(&self, port: &Port, mode: ReadMode) -> Result<Page, Failure> {
        let bounds = self.filter.pattern.as_deref().map_or(Stretch::RING, stretch_of_pattern);
        let clip = |part: &Stretch| {
            Stretch::try_from((self.from.max(bounds.start).max(part.start), bounds.end.min(part.end))).ok()
        };
        let mut steps =
            VecDeque::from_iter(self.within.iter().filter_map(clip).flat_map(|rest| self.steps_in(rest, port)));
        let (mut all, mut bytes, mut walked_share, mut demand) = (Page::default(), 0, 0.0, Demand::new(mode));
        let hidden_max = self.count.max(port.service.config.scan_page_keys_max);
        let has_room = |all: &Page| all.seen_count <= self.count && all.hidden_count < hidden_max;
        // A range may end where no cursor can point.
        while (has_room(&all) || steps.front().is_some_and(|(next, _)| !is_at_cursor(next.start)))
            && let Some((stretch, page)) = steps.pop_front()
        {
            let page = match page {
                Some(Err(_)) if self.purpose == Purpose::Delete && all.wanted_count > 0 => Err(Failure::Uncertain),
                Some(page) => page,
                None => {
                    steps.push_front((stretch, None));
                    let density =
                        (walked_share > 0.0).then(|| (all.seen_count + all.hidden_count) as f64 / walked_share);
                    // One more than asked for, so that a page that holds all the rest also ends the scan.
                    let count = self.count.saturating_sub(all.seen_count).saturating_add(1);
                    self.take_steps(&mut steps, count, density, &mut demand, port).await;
                    continue;
                }
            }?;
            if page.is_put_off {
                Demand::wait(port).await?;
                steps.push_front((stretch, None));
                continue;
            }
            port.renew_deadline();
            bytes += page.keys.iter().map(|key| key.len() + size_of::<Reply>()).sum::<usize>();
            if bytes > port.service.config.request.request_bytes_max {
                return Err("ERR too many keys for one reply; use SCAN".to_owned().into());
            }
            let (walked, rest) =
                page.next.and_then(|next| stretch.split(next)).map_or((stretch, None), |(a, b)| (a, Some(b)));
            rest.into_iter().flat_map(|rest| self.steps_in(rest, port)).rev().for_each(|step| steps.push_front(step));
            walked_share += walked.share();
            all.append(page);
        }
        Ok(Page { next: steps.front().map(|(stretch, _)| stretch.start), ..all })
    }

    /// The stretch, cut at the borders of its ranges.
    fn steps_in(&self, stretch: Stretch, port: &Port) -> Vec<Step> {
        let (table, view) = (port.service.executor.table.load(), port.service.executor.view.load());
        let layout = port.service.executor.leaders.layout.load();
        let clip = |rest: Stretch| table.clip(if self.is_led { layout.clip(rest) } else { rest });
        let parts = std::iter::successors(Some(clip(stretch)), |last| Some(clip(stretch.split(last.next()?)?.1)));
        parts.filter(|part| !self.is_held_only || view.serves(part.start)).map(|part| (part, None)).collect()
    }

    /// Takes the first step, and as many more as are likely needed for `count` keys at this many in the whole ring.
    async fn take_steps(
        &self,
        steps: &mut VecDeque<Step>,
        count: usize,
        density: Option<f64>,
        demand: &mut Demand,
        port: &Port,
    ) {
        let (is_write, page_keys) = (self.purpose == Purpose::Delete, port.service.config.scan_page_keys_max);
        let (mut expected, is_strict) = (0.0, demand.begin_round());
        let is_needed = |(stretch, _): &&mut Step| {
            let before = expected;
            expected += density.filter(|_| !is_write).map_or(f64::INFINITY, |density| density * stretch.share());
            before < 2.0 * count.min(page_keys) as f64
        };
        let mut chosen = Vec::from_iter(steps.iter_mut().take_while(is_needed).filter(|(_, page)| page.is_none()));
        let later_share = PAGES_PER_ROUND * page_keys / chosen.len() + 1;
        let flush_revision = port.service.executor.flush_switch().map_or(0, |switch| switch.revision);
        let scans = chosen.iter().enumerate().map(|(index, (stretch, _))| {
            let (hidden_max, filter) = (if index == 0 { page_keys } else { later_share }, self.filter.clone());
            let (stretch, count, purpose) = (*stretch, count.min(hidden_max), self.purpose);
            WalkStep::Scan(Scan { stretch, count, hidden_max, filter, purpose, is_strict, flush_revision }.into())
        });
        let answers = walks::take_steps(port, scans.collect(), self.is_led, None).await;
        for ((_, page), answer) in chosen.iter_mut().zip(answers) {
            *page = Some(answer.and_then(|it| decode_page(&it, demand)));
        }
    }
}

/// A replica of 0.7 does not say whether its page is overdue.
fn decode_page(answer: &[u8], demand: &mut Demand) -> Result<Page, Failure> {
    let (page, is_overdue) = decode_value(answer).or_else(|_| decode_value(answer).map(|page| (page, false)))?;
    Ok(if demand.rejects(is_overdue) { Page { is_put_off: true, ..Page::default() } } else { page })
}
