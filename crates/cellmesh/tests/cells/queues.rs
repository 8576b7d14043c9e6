//! Streams, lists and the commands that wait for them.

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Command, Cut, PATIENCE, Replies, ReplyExt, Requests, Shape, render};
use itertools::Itertools;
use tokio::time::timeout;

use crate::data::{Crates, run_all, run_when_ready};
use crate::{plan, start};

/// A client in a command that waits.
struct Blocked {
    _requests: Requests,
    replies: Replies,
}

async fn wait_for_blocked(cluster: &Cluster, cell: &str, count: usize) -> Result<()> {
    let has_them = || async {
        ensure!(cluster.run(cell, "INFO clients").await?.contains(&format!("blocked_clients:{count}\r")));
        Ok(())
    };
    cluster.wait_for("the count of blocked clients", has_them).await
}

impl Blocked {
    /// Returns once the cell has so many such clients.
    async fn start(cluster: &Cluster, cell: &str, command: &str, count: usize) -> Result<Self> {
        let (mut requests, replies) = cluster.connect(cell).await?.split();
        requests.push(&Command::from(command));
        requests.flush().await?;
        wait_for_blocked(cluster, cell, count).await?;
        Ok(Self { _requests: requests, replies })
    }

    async fn reply(mut self) -> Result<String> {
        Ok(render(&timeout(PATIENCE, self.replies.next()).await??))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_clients_are_served_in_their_order_and_one_that_has_left_takes_nothing() -> Result<()> {
    let cluster = start(1, 0).await?;
    let gone = Blocked::start(&cluster, "core-1", "BLPOP jobs 0", 1).await?;
    let first = Blocked::start(&cluster, "core-1", "BLMOVE jobs taken LEFT LEFT 0", 2).await?;
    let second = Blocked::start(&cluster, "core-1", "MESH ONCE t BLPOP other jobs 0", 3).await?;
    drop(gone);
    wait_for_blocked(&cluster, "core-1", 2).await?;
    assert_eq!(cluster.run("core-1", "BRPOP jobs 0.01").await?, "nil");
    cluster.run("core-1", "RPUSH jobs a b c").await?;
    assert_eq!([first.reply().await?, second.reply().await?], ["a", "[jobs, b]"]);
    assert_eq!(cluster.run("core-1", "MESH ONCE t BLPOP other jobs 0").await?, "[jobs, b]");
    assert_eq!(cluster.run("core-1", "LRANGE jobs 0 -1").await?, "[c]");
    let steps = ["MULTI", "BLPOP other 0", "EXEC"].map(Command::from);
    assert_eq!(render(&cluster.connect("core-1").await?.pipeline(&steps).await?[2]), "[nil]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_at_every_cell_wait_across_a_move_and_wake_for_a_returning_ships_writes() -> Result<()> {
    let ships = [CellPlan::field("ship", ["{east}"]), CellPlan::field("other", ["{west}"])];
    let cluster = Cluster::start(ships.into_iter().fold(plan(4, 0), |plan, ship| plan.with(ship))).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    let mut waiting = Vec::new();
    for cell in cluster.names().into_iter().filter(|cell| cell != "ship") {
        let writes = ["RPUSH {east}lCELL a", "ZADD {east}zCELL 1 a", "XADD {east}sCELL 1 n a"];
        run_all(&cluster, "ship", writes.iter().map(|line| Command::from(line.replace("CELL", &cell)))).await?;
        cluster.run(&cell, format!("XGROUP CREATE {{east}}s{cell} g $ MKSTREAM")).await?;
        let cases = [
            ("BLPOP a b c {east}lCELL 0", "[{east}lCELL, a]"),
            ("BZPOPMIN {east}zCELL 0", "[{east}zCELL, a, 1]"),
            ("XREAD BLOCK 0 STREAMS a b {east}sCELL $ $ $", "[1-0, [n, a]]"),
            ("XREADGROUP GROUP g c BLOCK 0 STREAMS {east}sCELL >", "[1-0, [n, a]]"),
        ];
        for (count, (command, due)) in (1..).zip(cases) {
            let client = Blocked::start(&cluster, &cell, &command.replace("CELL", &cell), count).await?;
            waiting.push((client, due.replace("CELL", &cell)));
        }
    }
    let slot = cluster.slot_of("core-1", "{east}").await?;
    cluster.move_to_other_homes("core-1", slot.id).await?;
    cluster.relay.heal();
    for (client, due) in waiting {
        let reply = client.reply().await?;
        assert!(reply.contains(&due), "{reply} lacks {due}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_command_does_not_get_ahead_of_a_waiting_client() -> Result<()> {
    let cluster = start(1, 0).await?;
    let mover = Blocked::start(&cluster, "core-1", "BLMOVE a b LEFT LEFT 0", 1).await?;
    let taker = Blocked::start(&cluster, "core-1", "BLPOP b 0", 2).await?;
    let calls = ["RPUSH a 1 2", "LPOP a", "LLEN b"].map(Command::from);
    let replies = cluster.connect("core-1").await?.pipeline(&calls).await?;
    assert_eq!(replies.iter().map(render).collect_vec(), ["2", "2", "0"]);
    assert_eq!([mover.reply().await?, taker.reply().await?], ["1", "[b, 1]"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_of_another_type_does_not_end_a_wait() -> Result<()> {
    let cluster = start(1, 0).await?;
    let reader = Blocked::start(&cluster, "core-1", "XREAD BLOCK 0 STREAMS a log $ $", 1).await?;
    let taker = Blocked::start(&cluster, "core-1", "BLPOP a jobs 0", 2).await?;
    run_all(&cluster, "core-1", ["SET a 1", "XADD log 1 n 1", "RPUSH jobs 1"].map(Command::from)).await?;
    assert_eq!([reader.reply().await?, taker.reply().await?], ["[[log, [[1-0, [n, 1]]]]]", "[jobs, 1]"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_stream_and_list_keep_their_places_across_a_restart_and_a_late_merge() -> Result<()> {
    const COUNT: usize = 40_000;
    let cluster = start(1, 1).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    run_all(&cluster, "field-1", (0..50).map(|n| Command::from(format!("XADD log * n late{n}")))).await?;
    let writes = (0..COUNT).flat_map(|n| [format!("XADD log * n {n}"), format!("LPUSH jobs {n}")]);
    run_all(&cluster, "core-1", writes.map(Command::from)).await?;
    cluster.run("core-1", "XGROUP CREATE log g 0").await?;
    cluster.run("core-1", format!("XREADGROUP GROUP g c COUNT {} STREAMS log >", COUNT - 1)).await?;
    cluster.stop("core-1").await?;
    cluster.serve("core-1").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("XLEN log", &(COUNT + 50).to_string()).await?;
    cluster.wait_for_reply_everywhere("LINDEX jobs -30001", "30000").await?;
    let before = [cluster.run("core-1", "XINFO STREAM log").await?, cluster.run("core-1", "XINFO GROUPS log").await?];
    assert_eq!(cluster.run("core-1", "XTRIM log MAXLEN 39000").await?, "1000", "{before:?}");
    let reply = cluster.run("core-1", "XREADGROUP GROUP g c STREAMS log >").await?;
    let given = reply.split("[n, ").skip(1).filter_map(|rest| rest.split(']').next()).collect_vec();
    assert_eq!(given, (0..50).map(|n| format!("late{n}")).chain([(COUNT - 1).to_string()]).collect_vec());
    let summary = cluster.connect("core-1").await?.run("XPENDING log g").await?;
    assert_eq!(summary.elements()?[0].number()?, COUNT as i64 + 50);
    assert_eq!(cluster.run("field-1", "RPOP jobs 2").await?, "[0, 1]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loading_depot_sends_no_trim_to_a_ship_and_the_ships_own_spares_its_late_entries() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let adds =
        |ids: std::ops::RangeInclusive<usize>| ids.map(|id| Command::from(format!("XADD {{crates}}log {id} n 1")));
    run_all(&cluster, "field-1", adds(1..=50)).await?;
    Crates { count: 100, size_bytes: 100_000 }.write(&cluster, "field-1").await?;
    run_all(&cluster, "core-1", adds(101..=200)).await?;
    cluster.run("core-1", "XGROUP CREATE {crates}log g $").await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    // The slow line keeps the depot from serving the range for minutes.
    cluster.stop("core-1").await?;
    cluster.wipe("core-1")?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(50_000.0), ..Shape::default() });
    cluster.serve("core-1").await?;
    assert_eq!(run_when_ready(&cluster, "core-1", "XLEN {crates}log").await?, "150");
    let refusal = cluster.connect("core-1").await?.show("XTRIM {crates}log MAXLEN 90").await?;
    assert!(refusal.starts_with("NOREPLICA"), "{refusal}");
    assert_eq!(run_when_ready(&cluster, "field-1", "XTRIM {crates}log MAXLEN 90").await?, "10");
    cluster.wait_for_reply("field-1", "XLEN {crates}log", "140").await
}
