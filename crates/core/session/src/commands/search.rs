//! The `FT` commands: indexes, which belong to the cluster's settings, and queries.

mod answer;
mod gathering;

use std::sync::Arc;
use std::time::Duration;

use answer::Asking;
use cellmesh_crdt::{Blob, Now};
use cellmesh_query::{Form, Positions, Schema};
use cellmesh_resp::Reply;
use gathering::Gathering;
use itertools::Itertools;

use super::{SYNTAX, acl, error, keyword, voters};
use crate::access::User;
use crate::connection::{Next, Port, ReadMode, Session};
use crate::forward::Failure;
use crate::leaders::walks::{self, WalkStep};
use crate::settings::{Edit, UNKNOWN_INDEX, index_definitions};
use crate::work::{Executor, Scope, Search, stretches_of};

const CREATE: &[u8] = b"ft.create";
const DROP: &[u8] = b"ft.dropindex";
const NAME_BYTES_MAX: usize = 512;
/// How long `FT.INFO` goes on counting an index's keys.
const COUNTING_TIME_MAX: Duration = Duration::from_secs(1);
const DELETIONS_AT_ONCE: usize = 256;

/// A cell on an empty disk must not take the cluster for one with no indexes.
fn check_has_heard(executor: &Executor) -> Result<(), Reply> {
    let view = executor.view.load();
    let is_settled = view.attached || !view.served.is_empty() || !view.loading.is_empty();
    let has_heard = is_settled || !executor.users.settings().is_empty();
    has_heard.then_some(()).ok_or(error("NOTREADY this cell has not heard which indexes there are yet"))
}

fn schema_of(executor: &Executor, name: &[u8]) -> Result<Arc<Schema>, Reply> {
    let settings = executor.users.settings();
    let found = index_definitions(&settings).find(|(known, _)| known.as_bytes() == name);
    let (_, definition) = found.ok_or_else(|| check_has_heard(executor).err().unwrap_or(error(UNKNOWN_INDEX)))?;
    Schema::from_definition(definition).map(Arc::new).map_err(Reply::error)
}

pub(super) fn query(session: &mut Session, args: &[&[u8]], form: Form) -> Result<Next, Reply> {
    let asking = Asking::new(session, schema_of(&session.service.executor, args[0])?, form, &args[1..])?;
    Ok(session.task(async |port| Ok(asking.answer(port).await?.into())))
}

pub(super) fn list(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    check_has_heard(&session.service.executor)?;
    let settings = session.service.executor.users.settings();
    Ok(Reply::Set(index_definitions(&settings).map(|(name, _)| Reply::bulk(name)).collect()).into())
}

/// The change to the settings that a request makes, if it is `FT.CREATE` or `FT.DROPINDEX` with its name in lower case.
///
/// A drop ends with the definition that it has gone by.
pub(super) fn index_edit(request: &[&[u8]]) -> Option<Result<Edit, String>> {
    let name = |name: &[u8]| {
        let name = str::from_utf8(name).ok().filter(|name| (1..=NAME_BYTES_MAX).contains(&name.len()));
        name.map(String::from).ok_or_else(|| format!("ERR an index's name is 1 to {NAME_BYTES_MAX} bytes of UTF-8"))
    };
    match request {
        [CREATE, index, words @ ..] => Some(
            Schema::parse(words).and_then(|schema| Ok(Edit::CreateIndex(name(index)?, schema.definition().clone()))),
        ),
        [DROP, index] => Some(name(index).map(|name| Edit::DropIndex(name, None))),
        [DROP, index, judged] => Some(name(index).map(|name| Edit::DropIndex(name, Some(Blob::from(*judged))))),
        _ => None,
    }
}

/// An index costs every writer of its keys, and its loss every reader.
fn check_owner(user: Option<&User>, schema: &Schema) -> Result<(), Reply> {
    let owns = |prefix: &Blob| user.is_some_and(|user| user.rules().allow_writes_under(prefix));
    let refusal = error("NOPERM No permissions to access all keys of the index");
    schema.prefixes().iter().all(owns).then_some(()).ok_or(refusal)
}

/// The change that a request makes, and its words for a core cell.
fn change_in(request: &[&[u8]]) -> Result<(Edit, Vec<Blob>), Reply> {
    let edit = index_edit(request).ok_or(SYNTAX)?.map_err(Reply::error)?;
    Ok((edit, request.iter().copied().map(Blob::from).collect()))
}

pub(super) fn create(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    check_owner(session.user.as_deref(), &Schema::parse(&args[1..]).map_err(Reply::error)?)?;
    let (edit, request) = change_in(&[&[CREATE], args].concat())?;
    acl::change(session, edit, request, now)
}

pub(super) fn drop_index(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let deletes = match args {
        [_] => false,
        [_, option] if keyword(option) == "dd" => true,
        _ => return Err(SYNTAX),
    };
    let (name, user, is_led) = (Blob::from(args[0]), session.user.clone(), session.is_on_cluster_port());
    let mode = session.mode_of_upkeep();
    acl::change_and(session, now, async move |port| {
        // The name may have been given to an index of other keys.
        voters::catch_up(&port).await;
        let (executor, user) = (&port.service.executor, user.as_deref());
        let schema = schema_of(executor, &name)?;
        check_owner(user, &schema)?;
        let change = change_in(&[DROP, &name, schema.definition()])?;
        let doomed = deletes.then(|| doomed_keys(executor, user, schema)).transpose()?;
        Ok((change, async move {
            let Some(asking) = doomed else { return Ok(()) };
            delete_keys(&port, Asking { mode, is_led, ..asking }).await.map_err(|failure| {
                format!("UNCERTAIN the index is dropped, but some of its keys may be left: {failure}").into()
            })
        }))
    })
}

/// The query for all keys of an index, if this user may delete them.
fn doomed_keys(executor: &Executor, user: Option<&User>, schema: Arc<Schema>) -> Result<Asking, Reply> {
    let is_off = error("ERR FT.DROPINDEX with DD is off, since it deletes keys of every cell; see MESH FLUSH ON");
    executor.check_flush(0).or(Err(is_off))?;
    let delete = cellmesh_types::Command::find(b"del").expect("DEL is a data command");
    user.iter().try_for_each(|user| user.check(crate::access::Action::of(delete))).map_err(Reply::error)?;
    Asking::of_user(executor, user, schema, Form::Aggregate, &[b"*"])
}

async fn delete_keys(port: &Port, Asking { search, positions, mode, is_led, .. }: Asking) -> Result<(), Failure> {
    port.renew_deadline();
    let mut gathering = Gathering::new(port, Search { scope: Scope::All, ..search }, positions, (mode, is_led));
    while !gathering.is_done() {
        let keys = gathering
            .round(None)
            .await?
            .into_iter()
            .flat_map(|table| table.into_rows())
            .map(|row| row.key)
            .collect_vec();
        for keys in keys.chunks(DELETIONS_AT_ONCE) {
            // Only the cell that has listed a key is sure to have it.
            for reply in
                walks::take_steps(port, keys.iter().cloned().map(WalkStep::Delete).collect(), is_led, None).await
            {
                if let Some(reason) = reply?.strip_prefix(b"-") {
                    return Err(String::from_utf8_lossy(reason.trim_ascii()).into_owned().into());
                }
            }
            port.renew_deadline();
        }
    }
    Ok(())
}

/// Libraries ask only to learn whether the index exists, so it answers also if some of its ranges are out of reach.
pub(super) fn info(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let (schema, name) =
        (schema_of(&session.service.executor, args[0])?, String::from_utf8_lossy(args[0]).into_owned());
    let count = |words: &[&[u8]]| Asking::new(session, schema.clone(), Form::Search, words);
    let (whole, held) = (count(&[b"*", b"LIMIT", b"0", b"0"])?, count(&[b"*", b"LIMIT", b"0", b"0", b"HELD"])?);
    Ok(session.task(async move |port| {
        let is_narrower = held.positions != whole.positions;
        let state = match survey(&port, whole).await {
            Err(_) if is_narrower => survey(&port, held).await,
            state => state,
        };
        let State { key_count, indexed_share, behind_seconds } = state.unwrap_or_else(|partial| partial);
        let fields = [
            ("num_docs", key_count.map_or(Reply::Null, |count| Reply::count(count as usize))),
            ("indexing", (indexed_share < 1.0).into()),
            ("percent_indexed", Reply::Double(indexed_share)),
            ("behind_seconds", Reply::count(behind_seconds as usize)),
            ("hash_indexing_failures", Reply::count(0)),
        ];
        Ok(schema.describe(&name, fields).into())
    }))
}

/// That of an index at the replicas that would answer a query.
struct State {
    /// Unless counting takes too long.
    key_count: Option<u64>,
    indexed_share: f64,
    behind_seconds: u64,
}

/// The error has what this cell can say by itself.
async fn survey(port: &Port, Asking { search, positions, is_led, .. }: Asking) -> Result<State, State> {
    port.renew_deadline();
    let (began, own_unindexed) = (port.now().uptime, port.service.executor.replica.unindexed(&search.definition));
    let indexed_share = |unindexed: &Positions| {
        let share = |positions: &Positions| stretches_of(positions).map(|stretch| stretch.share()).sum::<f64>();
        let lacking = share(&(unindexed & &positions));
        // A small tag is a part of the ring that no float could tell from none.
        if lacking > 0.0 { (1.0 - lacking / share(&positions)).clamp(0.0, 0.99) } else { 1.0 }
    };
    let search = Search { asks_how_far_behind: true, ..search };
    let (mut gathering, mut key_count) =
        (Gathering::new(port, search, positions.clone(), (ReadMode::Local, is_led)), 0_u64);
    let mut has_failed = false;
    while !gathering.is_done() && !has_failed && port.now().uptime < began + COUNTING_TIME_MAX {
        match gathering.round(None).await {
            Ok(tables) => key_count = tables.iter().fold(key_count, |sum, table| sum.saturating_add(table.count)),
            Err(_) => has_failed = true,
        }
        has_failed |= gathering.lost_route == Some(Failure::NoReplica);
        // Clients ask again and again while an index is built. Reading its keys for them would starve the builder.
        if gathering.lacks_much_of_index() {
            break;
        }
    }
    gathering.unindexed.extend(own_unindexed.into_iter().flatten());
    let state = State {
        key_count: (gathering.is_done() && !has_failed).then_some(key_count),
        indexed_share: indexed_share(&gathering.unindexed),
        behind_seconds: gathering.behind_seconds,
    };
    if has_failed { Err(state) } else { Ok(state) }
}
