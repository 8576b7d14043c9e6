//! Times every data command, and its merge at another cell, on much edited values of two sizes.
//!
//! It fails if ten times the size takes far more than ten times as long, or if a command has no case here.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{Client, Cluster, ClusterPlan, Command, Cut, Reply};
use clap::Parser;
use itertools::Itertools;

const CELLS: [&str; 2] = ["core-1", "field-1"];
/// Linear work gives 10, and quadratic work 100.
const GROWTH_MAX: f64 = 35.0;
/// Shorter times say more about the disk and the scheduler than about the work.
const TIME_MIN: Duration = Duration::from_millis(5);

#[derive(Parser)]
struct Options {
    /// The cellmesh program
    #[arg(long, default_value = "target/release/cellmesh")]
    program: PathBuf,
    /// The smaller size
    #[arg(long, default_value_t = 5_000)]
    size: usize,
    /// Only the commands that contain this
    #[arg(long, default_value = "")]
    only: String,
}

/// A value under the key `k`, and the commands that are timed on it.
///
/// In a line, `HALF` is half the size. `<text>` stands for the text once for each number below the size, which takes the
/// place of `#`. The copies are parted by commas inside brackets, and otherwise by spaces.
struct Value {
    /// Run at one cell.
    start: &'static str,
    /// Run at both cells while they are apart.
    edits: &'static str,
    reads: &'static str,
    /// Each runs on a value of its own.
    writes: &'static str,
}

const VALUES: [Value; 7] = [
    Value {
        start: r#"JSON.SET k $ {"max":5,"text":[<{"n":#,"s":"a","t":true}>],"added":[],"members":{},"counts":{<"c#":0>}}"#,
        edits: r#"JSON.ARRAPPEND k $.added <#>; JSON.MERGE k $.members {<"m#":#>}; JSON.NUMINCRBY k $.counts.* 1"#,
        reads: r#"JSON.GET k; JSON.GET k $..n; JSON.GET k $.text[?(@.n==$.max)]; JSON.GET k $.added[<#>];
            JSON.GET k $.counts[<"c#">]; JSON.MGET k $.added; JSON.TYPE k $.added[*]; JSON.OBJKEYS k $.members;
            JSON.OBJLEN k $.counts; JSON.ARRLEN k $.added; JSON.ARRINDEX k $.added -1; JSON.STRLEN k $..s;
            MESH CONFLICTS k; MESH KEYINFO k; TYPE k; EXISTS k; TOUCH k"#,
        writes: r#"JSON.SET k $ {}; JSON.SET k $.counts.* 7; JSON.SET k $.counts.c1 7; JSON.MSET k $.added[*] 1;
            JSON.MERGE k $.counts {<"c#":null>}; JSON.MERGE k $.members {<"a#":{"b":#}>}; JSON.DEL k $.text[?(@.n!=0)];
            JSON.FORGET k $.added; JSON.CLEAR k $.counts.*; JSON.ARRAPPEND k $.added <#>;
            JSON.ARRINSERT k $.added HALF <#>; JSON.ARRPOP k $.added HALF; JSON.ARRTRIM k $.text 0 9;
            JSON.ARRTRIM k $.added 0 9; JSON.NUMINCRBY k $..n 1; JSON.NUMMULTBY k $.counts.* 2;
            JSON.STRAPPEND k $..s "b"; JSON.TOGGLE k $..t; DEL k; EXPIRE k 1000; PEXPIREAT k 1; COPY k o; RENAME k o"#,
    },
    Value {
        start: "HSET k <f# #>",
        edits: "HSET k <g# #>; each HINCRBY k f# 1",
        reads: "HGET k f1; HEXISTS k f1; HSTRLEN k f1; HMGET k <f#>; HGETALL k; HKEYS k; HVALS k; HLEN k;
            HRANDFIELD k HALF; HSCAN k 0 COUNT HALF; MESH CONFLICTS k",
        writes:
            "HSET k <f# #>; HMSET k <h# #>; HSETNX k h 1; HDEL k <f#>; HINCRBY k f1 1; HINCRBYFLOAT k f1 0.5; UNLINK k;
            PEXPIRE k 1000000; RENAMENX k o",
    },
    Value {
        start: "SADD k <a#>; SADD p <b#>",
        edits: "SADD k <b#>; SREM k <a#0>",
        reads: "SISMEMBER k a1; SMISMEMBER k <a#>; SMEMBERS k; SCARD k; SUNION k p; SINTER k p; SDIFF k p;
            SINTERCARD 2 k p; SRANDMEMBER k HALF; SSCAN k 0 COUNT HALF",
        writes: "SADD k <c#>; SREM k <b#>; SMOVE k o a1; SUNIONSTORE o k p; SINTERSTORE o k p; SDIFFSTORE o k p;
            SPOP k HALF; EXPIREAT k 4000000000",
    },
    Value {
        start: "ZADD k <# a#>; ZADD p <0 a#>",
        edits: "ZADD k <# b#>; each ZINCRBY k 1 a#",
        reads: "ZRANGE k 0 -1; ZREVRANGE k 0 -1; ZRANGEBYSCORE k 0 HALF; ZREVRANGEBYSCORE k HALF 0; ZRANGEBYLEX p - +;
            ZREVRANGEBYLEX p + -; ZCOUNT k 0 HALF; ZLEXCOUNT p - +; ZCARD k; ZSCORE k a1; ZMSCORE k <a#>; ZRANK k a1;
            ZREVRANK k a1; ZRANDMEMBER k HALF; ZSCAN k 0 COUNT HALF; ZUNION 2 k p; ZINTER 2 k p; ZDIFF 2 k p;
            ZINTERCARD 2 k p",
        writes: "ZRANGESTORE o k 0 -1; ZREMRANGEBYRANK k 0 HALF; ZREMRANGEBYSCORE k 0 HALF; ZREMRANGEBYLEX p - +;
            ZPOPMIN k HALF; ZPOPMAX k HALF; ZMPOP 1 k MIN COUNT HALF; ZADD k <0 a#>; ZINCRBY k 1 a1; ZREM k <a#>;
            ZUNIONSTORE o 2 k p; ZINTERSTORE o 2 k p; ZDIFFSTORE o 2 k p; DEL k",
    },
    Value {
        start: "each EDGE.ADD k hub n# 1",
        edits: "each EDGE.ADD k n# end #",
        reads: "EDGE.GET k hub n1; EDGE.OUT k hub; EDGE.IN k end; EDGE.COUNT k; EDGE.SCAN k 0 COUNT HALF;
            EDGE.PATH 1 k hub end",
        writes: "EDGE.ADD k a b 1; EDGE.DEL k hub n1; DEL k",
    },
    Value {
        start: "SET k 0 EX 100000",
        edits: "each INCRBY k #",
        reads: "GET k; TTL k; PTTL k; EXPIRETIME k; PEXPIRETIME k",
        writes: "INCR k; INCRBY k 2; DECR k; DECRBY k 2; INCRBYFLOAT k 0.5; PERSIST k; GETEX k EX 100; GETDEL k",
    },
    Value {
        start: "SET k [<#>]; MSET <{t}# #>",
        edits: "APPEND k [<#>]",
        reads: "STRLEN k; GETRANGE k 0 -1; SUBSTR k 0 -1; MGET <{t}#>; EXISTS <{t}#>",
        writes: "SET k [<#>]; SETNX k a; SETEX k 100 a; PSETEX k 100000 a; GETSET k a; DELIFEQ k a; APPEND k a;
            SETRANGE k HALF a; MSET <{t}# a>; MSETNX <{t}a# a>; DEL <{t}#>",
    },
];

fn lines(list: &str) -> impl Iterator<Item = &str> {
    list.split(';').map(str::trim)
}

/// The commands of a line. One that starts with `each` is sent once for each number.
fn commands(line: &str, size: usize) -> Vec<Command> {
    let numbered = |text: &str| (0..size).map(|number| text.replace('#', &number.to_string())).collect_vec();
    if let Some(line) = line.strip_prefix("each ") {
        return numbered(line).into_iter().map(Command::from).collect();
    }
    let mut line = line.replace("HALF", &(size / 2).to_string());
    while let Some((start, end)) = line.find('<').zip(line.find('>')) {
        let parting = if line[..start].ends_with(' ') { " " } else { "," };
        line.replace_range(start..=end, &numbered(&line[start + 1..end]).join(parting));
    }
    vec![line.into()]
}

async fn run(client: &mut Client, list: &str, size: usize) -> Result<()> {
    for line in lines(list) {
        let replies = client.pipeline(&commands(line, size)).await?;
        ensure!(!replies.iter().any(Reply::is_error), "{line}: {:?}", replies.iter().find(|reply| reply.is_error()));
    }
    Ok(())
}

/// How long the other cell takes to have all of this one's writes.
async fn merge(client: &mut Client) -> Result<Duration> {
    let began_at = Instant::now();
    ensure!(client.show("WAIT 1 600000").await? == "1", "the cells did not merge");
    Ok(began_at.elapsed())
}

/// Makes the value anew, and returns how long the cells' edits took to merge.
async fn build(cluster: &Cluster, clients: &mut [Client; 2], value: &Value, size: usize) -> Result<Duration> {
    run(&mut clients[0], &format!("FLUSHALL; {}", value.start), size).await?;
    merge(&mut clients[0]).await?;
    cluster.relay.isolate(CELLS[1], Cut::Reset);
    for client in &mut *clients {
        run(client, value.edits, size).await?;
    }
    let before = cluster.relay.traffic(CELLS[1]).sent_bytes;
    cluster.relay.heal();
    while cluster.relay.traffic(CELLS[1]).sent_bytes == before {
        cluster.check_alive()?;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    Ok(merge(&mut clients[0]).await? + merge(&mut clients[1]).await?)
}

/// For each line, the time of its command and of its merge.
async fn measure(options: &Options, value: &Value, size: usize) -> Result<Vec<(String, [Duration; 2])>> {
    let cluster = Cluster::start(ClusterPlan::new(&options.program, 1, 1)).await?;
    let mut clients = [cluster.connect_local(CELLS[0]).await?, cluster.connect_local(CELLS[1]).await?];
    let first_merge = build(&cluster, &mut clients, value, size).await?;
    let mut times = vec![(format!("dark: {}", value.edits), [Duration::ZERO, first_merge])];
    let cases = lines(value.reads).map(|line| (line, false)).chain(lines(value.writes).map(|line| (line, true)));
    for (line, is_write) in cases.filter(|(line, _)| line.contains(&options.only)) {
        if is_write {
            build(&cluster, &mut clients, value, size).await?;
        }
        let (command, began_at) = (commands(line, size).remove(0), Instant::now());
        clients[0].run(command).await?;
        let took = began_at.elapsed();
        // A key that has expired does its work when it is next read.
        let merged = merge(&mut clients[0]).await?;
        let began_at = Instant::now();
        clients[1].run("EXISTS k").await?;
        times.push((line.to_owned(), [took, merged + began_at.elapsed()]));
    }
    Ok(times)
}

async fn check_coverage(options: &Options) -> Result<()> {
    let cluster = Cluster::start(ClusterPlan::new(&options.program, 1, 0)).await?;
    let all = cluster.connect(CELLS[0]).await?.run("COMMAND INFO").await?;
    let timed = VALUES.iter().flat_map(|value| lines(value.reads).chain(lines(value.writes)));
    let timed = timed.filter_map(|line| line.split(' ').next()).map(str::to_lowercase).collect_vec();
    let entries = all.as_list().into_iter().flatten().filter_map(Reply::as_list);
    let on_keys = entries.filter(|entry| entry[3].as_integer() != Some(0)).filter_map(|entry| entry[0].as_bytes());
    let missing = on_keys.map(String::from_utf8_lossy).filter(|name| !timed.iter().any(|it| it == name)).join(", ");
    ensure!(missing.is_empty(), "these commands have no case: {missing}");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let (options, mut too_steep) = (Options::parse(), Vec::new());
    println!("{:<50} {:>27} {:>27}", "ms at the size and at ten times the size", "command", "merge");
    let is_wanted = |value: &&Value| [value.reads, value.writes].iter().any(|list| list.contains(&options.only));
    for value in VALUES.iter().filter(is_wanted) {
        let small = measure(&options, value, options.size).await?;
        for ((line, small), (_, large)) in small.into_iter().zip(measure(&options, value, options.size * 10).await?) {
            print!("{line:<50.50}");
            for (small, large) in small.into_iter().zip(large) {
                let growth = large.max(TIME_MIN).div_duration_f64(small.max(TIME_MIN));
                print!(" {:>9.1} {:>9.1} {growth:>6.1}x", small.as_secs_f64() * 1e3, large.as_secs_f64() * 1e3);
                too_steep.extend((growth > GROWTH_MAX).then(|| line.clone()));
            }
            println!();
        }
    }
    ensure!(too_steep.is_empty(), "these grow faster than their input: {}", too_steep.join("; "));
    check_coverage(&options).await
}
