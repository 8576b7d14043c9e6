//! A query's course at the cell that was asked: its limits, and its answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Position, probe};
use cellmesh_map::Status;
use cellmesh_query::{Form, Limits, Positions, Query, Row, Schema, Table};
use cellmesh_resp::Reply;

use super::gathering::{Gathering, NOT_INDEXED};
use crate::access::User;
use crate::commands::mesh::current_map;
use crate::connection::{Port, ReadMode, Session};
use crate::forward::Failure;
use crate::loan::Loan;
use crate::work::{Executor, Patterns, Scope, Search, encode_request, positions_of, too_large, too_slow};

/// What `TIMEOUT` may ask for at most.
const TIMEOUT_MAX: Duration = Duration::from_secs(300);
/// Beyond twice its page, so many keys' content may come that the answer does not show, to spare it a second round.
const SPARE_CONTENTS: usize = 16;

/// A query, with what its session adds to it.
pub(super) struct Asking {
    pub query: Query,
    pub search: Search,
    pub positions: Positions,
    pub mode: ReadMode,
    /// Whether it is a cluster client's.
    pub is_led: bool,
}

impl Asking {
    /// `words` are the arguments after the index's name.
    pub fn new(session: &Session, schema: Arc<Schema>, form: Form, words: &[&[u8]]) -> Result<Self, Reply> {
        let executor = &session.service.executor;
        let Self { query, search, mut positions, .. } =
            Self::of_user(executor, session.user.as_deref(), schema, form, words)?;
        if executor.is_field() && (query.is_held || session.are_queries_held) {
            let map = current_map(session)?;
            let is_held = |range: &&cellmesh_map::Range| {
                range.member(&executor.cell).is_some_and(|it| it.status != Status::Leaving)
            };
            positions = &positions & &positions_of(map.ranges().filter(is_held).map(|range| &range.stretch));
        }
        Ok(Self { query, search, positions, mode: session.mode_of_walks(), is_led: session.is_on_cluster_port() })
    }

    /// As on an ordinary connection that has chosen nothing.
    pub fn of_user(
        executor: &Executor,
        user: Option<&User>,
        schema: Arc<Schema>,
        form: Form,
        words: &[&[u8]],
    ) -> Result<Self, Reply> {
        let query = Query::parse(schema.clone(), form, words).map_err(Reply::error)?;
        let user = user.filter(|user| !user.may_use_all_keys(false));
        let search = Search {
            definition: schema.definition().clone(),
            form,
            words: encode_request(words),
            stretches: Vec::new(),
            scope: Scope::Indexed,
            readable: user.map(|user| Patterns(user.rules().readable_patterns().map(Into::into).collect())),
            shown_max: query.row_count_max().saturating_mul(2).saturating_add(SPARE_CONTENTS),
            pause_bytes: executor.config.query.bytes_max / 2,
            is_strict: false,
            asks_how_far_behind: false,
        };
        Ok(Self { query, search, positions: schema.positions(), mode: ReadMode::Merged, is_led: false })
    }

    pub async fn answer(self, port: Port) -> Result<Reply, Failure> {
        let time_max = match self.query.timeout {
            Some(Duration::ZERO) => TIMEOUT_MAX,
            timeout => timeout.unwrap_or(port.service.config.query.time_max).min(TIMEOUT_MAX),
        };
        let mut course = Course {
            port: &port,
            query: &self.query,
            mode: self.mode,
            is_led: self.is_led,
            began: port.now().uptime,
            time_max,
            worked: Duration::ZERO,
            loan: Loan::new(port.service.clone()),
        };
        let (mut count, mut rows) =
            course.gather(self.search.clone(), self.positions.clone()).await?.finish(&self.query);
        if !course.add_content(&self.search, &mut rows).await? {
            probe!("session: a key on a query's page has changed before it was read");
            let with_content = Search { shown_max: usize::MAX, ..self.search };
            (count, rows) = course.gather(with_content, self.positions).await?.finish(&self.query);
        }
        Ok(self.query.reply(count, rows, port.protocol))
    }
}

struct Course<'a> {
    port: &'a Port,
    query: &'a Query,
    mode: ReadMode,
    is_led: bool,
    began: Duration,
    time_max: Duration,
    /// The part of its time that steps have taken. The rest went on waiting.
    worked: Duration,
    loan: Loan,
}

impl Course<'_> {
    async fn gather(&mut self, search: Search, positions: Positions) -> Result<Table, Failure> {
        let (mut gathering, mut all) =
            (Gathering::new(self.port, search, positions, (self.mode, self.is_led)), Table::default());
        let Limits { bytes_max, step_time, .. } = self.port.service.config.query;
        // A step that has begun in time may go on until its pause.
        let ends_at = Some(self.began + self.time_max + step_time);
        while !gathering.is_done() {
            if self.port.now().uptime > self.began + self.time_max {
                return Err(self.lateness(&gathering));
            }
            gathering.round(ends_at).await?.into_iter().for_each(|table| all.join(self.query, table));
            self.worked = self.worked.saturating_add(gathering.step_time);
            if all.memory_bytes() > bytes_max {
                return Err(too_large(bytes_max).into());
            }
            if !self.loan.resize(all.memory_bytes().saturating_sub(self.port.service.config.buffered_bytes_free)) {
                return Err("OOM this cell has no room for the query beside its other clients'".to_owned().into());
            }
        }
        Ok(all)
    }

    /// Why its time has run out. Only a query that has mostly waited is worth sending again.
    fn lateness(&self, gathering: &Gathering) -> Failure {
        let waited = (self.port.now().uptime - self.began).saturating_sub(self.worked);
        match gathering.awaits_index() {
            _ if let Some(failure) = &gathering.lost_route => failure.clone(),
            true => NOT_INDEXED.to_owned().into(),
            false if waited > self.worked.max(self.port.service.config.query.step_time) => Failure::Behind,
            false => too_slow(self.time_max).into(),
        }
    }

    /// Judges the keys on the page again that came without content, and takes their new rows. Returns whether the page holds.
    async fn add_content(&mut self, search: &Search, rows: &mut [Row]) -> Result<bool, Failure> {
        let lacking = rows.iter_mut().filter(|row| row.lacks_content(self.query));
        let mut lacking = BTreeMap::from_iter(lacking.map(|row| (row.key.clone(), row)));
        let positions = lacking.keys().map(|key| Position::of(key).0).map(|at| at..=at).collect();
        let search = Search { scope: Scope::Keys(lacking.keys().cloned().collect()), ..search.clone() };
        for new in self.gather(search, positions).await?.into_rows() {
            match lacking.remove(&new.key) {
                Some(old) if old.is_placed_like(&new) => *old = new,
                _ => return Ok(false),
            }
        }
        Ok(lacking.is_empty())
    }
}
