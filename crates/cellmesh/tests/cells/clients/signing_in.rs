//! Signing in: guessing is slow and is logged, holds up nobody else, and an operator sees who is connected.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{Command, PATIENCE, ReplyExt, wait_for};
use futures_util::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::start;
use crate::up::{Up, free_ports};

/// One cell with the users `default` and `clerk`.
async fn guarded_cell(dir: &Path) -> Result<Up> {
    Up::start(dir, &["--core", "1", "--field", "0", "--port", &free_ports()]).await?.stop().await?;
    let file = dir.join("cluster.toml");
    let clerk = "[[user]]\nname = 'clerk'\npassword = 'ledger'\nrules = '~* +get'";
    fs::write(&file, format!("password = 'sesame'\n{}\n{clerk}", fs::read_to_string(&file)?))?;
    Up::start(dir, &[]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn guesses_on_many_connections_and_ports_share_one_pace_and_are_logged() -> Result<()> {
    const GUESSES: u32 = 50;
    let dir = tempfile::tempdir()?;
    let up = &guarded_cell(dir.path()).await?;
    up.connect(0, Some("sesame")).await?;
    let by_command = |command: &'static str| async move {
        for _ in 0..GUESSES {
            ensure!(up.connect(0, None).await?.show(command).await?.starts_with("WRONGPASS"));
        }
        Ok(())
    };
    let by_http = async {
        for _ in 0..GUESSES {
            let mut stream =
                TcpStream::connect(up.cells[0][3].trim_start_matches("http://").trim_end_matches('/')).await?;
            // `clerk:wrong`
            stream.write_all(b"GET /metrics HTTP/1.0\r\nAuthorization: Basic Y2xlcms6d3Jvbmc=\r\n\r\n").await?;
            let mut response = String::new();
            stream.read_to_string(&mut response).await?;
            ensure!(response.contains(" 401 "), "{response}");
        }
        Ok(())
    };
    let commands = ["AUTH guess", "AUTH default guess", "HELLO 3 AUTH default guess", "AUTH sesame default"];
    let began_at = Instant::now();
    tokio::try_join!(try_join_all(commands.map(by_command)), by_http)?;
    assert!(began_at.elapsed() >= Duration::from_secs(1) / 500 * GUESSES * 5);

    let log = fs::read_to_string(dir.path().join("core-1.log"))?;
    for user in ["the user default", "the user clerk", "an unknown or disabled user"] {
        assert!(log.contains(&format!("a wrong password for {user} from 127.0.0.1")), "{log}");
    }
    assert!(log.matches("wrong password").count() < 30 && !log.contains("sesame") && !log.contains("guess"), "{log}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_sign_in_and_work_while_others_guess() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = guarded_cell(dir.path()).await?;
    // The first of each pipeline meet the slow hash. Together they would take many minutes.
    let guesses = vec![Command::from("AUTH guess"); 100_000];
    let guess = |_| async { up.connect(0, None).await?.pipeline(&guesses).await };
    let work = async {
        let is_guessing = || async {
            ensure!(fs::read_to_string(dir.path().join("core-1.log"))?.contains("wrong password"));
            Ok(())
        };
        wait_for("the first guess", PATIENCE, is_guessing).await?;
        for login in ["AUTH clerk ledger", "AUTH sesame"].repeat(20) {
            let mut client = up.connect(0, None).await?;
            ensure!(client.show(login).await? == "OK" && client.show("GET k").await? == "nil");
        }
        Ok(())
    };
    tokio::select! {
        guessed = try_join_all((0..4).map(guess)) => panic!("the guessing ended first: {:?}", guessed.err()),
        worked = work => worked,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tools_learn_the_truth_about_connections_and_memory() -> Result<()> {
    let cluster = start(1, 0).await?;
    let (mut operator, mut other) = (cluster.connect("core-1").await?, cluster.connect("core-1").await?);
    for command in ["READONLY", "CLIENT SETNAME loader", "CLIENT SETINFO LIB-NAME tool", "SUBSCRIBE __keyspace@0__:k"] {
        other.run(command).await?;
    }
    let listed = operator.show("CLIENT LIST").await?;
    assert!(listed.contains(&operator.show("CLIENT INFO").await?), "{listed}");
    assert!(listed.contains("name=loader flags=P db=0 user=default resp=2 lib-name=tool"), "{listed}");
    assert!(!operator.show("CLIENT LIST TYPE normal").await?.contains("loader"));
    drop(other);
    let has_left = || async {
        ensure!(!cluster.run("core-1", "CLIENT LIST").await?.contains("loader"));
        Ok(())
    };
    cluster.wait_for("the connection to leave the list", has_left).await?;

    let memory = operator.show("INFO memory").await?;
    let used = memory.lines().find_map(|line| line.strip_prefix("used_memory:")?.parse::<u64>().ok());
    assert!(used > Some(1 << 20), "an empty cell uses memory too: {memory}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nested_multi_aborts_its_transaction() -> Result<()> {
    let cluster = start(1, 0).await?;
    let commands = ["MULTI", "SET k v", "MULTI", "EXEC"].map(Command::from);
    let replies = cluster.connect("core-1").await?.pipeline(&commands).await?;
    assert_eq!(replies[3].error_code(), Some("EXECABORT"));
    assert_eq!(cluster.run("core-1", "GET k").await?, "nil");
    Ok(())
}
