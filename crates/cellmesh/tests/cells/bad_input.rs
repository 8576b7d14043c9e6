//! Mistakes get an error that names the cause, and harm nothing.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use anyhow::Result;
use cellmesh_harness::{Cluster, PATIENCE};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{complaint_of, plan, start};

async fn complaint(arguments: &[&str], path: &Path) -> Result<String> {
    complaint_of(&[arguments, &[&path.to_string_lossy()]].concat()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_request_closes_only_its_own_connection() -> Result<()> {
    let cluster = start(1, 0).await?;
    let mut bystander = cluster.connect("core-1").await?;
    bystander.run("SET kept 1").await?;
    let cases: [(&[u8], &str); 5] = [
        (b"*x\r\n", "invalid multibulk length"),
        (b"*1\r\n$-5\r\n", "invalid bulk length"),
        (b"*1\r\n$99999999999999\r\n", "bulk length"),
        (b"*2\r\n$3\r\nDEL\r\n:1\r\n", "expected '$'"),
        (b"DEL \"kept\r\n", "unbalanced quotes"),
    ];
    for (request, cause) in cases {
        let mut stream = TcpStream::connect(cluster.address("core-1")?).await?;
        stream.write_all(request).await?;
        let mut reply = String::new();
        timeout(PATIENCE, stream.read_to_string(&mut reply)).await??;
        assert!(reply.starts_with("-ERR Protocol error") && reply.contains(cause), "{reply}");
    }
    assert!(bystander.show("FROBNICATE kept").await?.starts_with("ERR unknown command 'FROBNICATE'"));
    assert_eq!(bystander.show("SET kept").await?, "ERR wrong number of arguments for 'set' command");
    assert_eq!(bystander.show("GET kept").await?, "1");
    Ok(())
}

#[tokio::test]
async fn a_wrong_cluster_file_names_its_mistake_and_writes_nothing() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (file, out) = (folder.path().join("cluster.toml"), folder.path().join("out"));
    let cell = "[[cell]]\nname = 'a'\ntier = 'core'\npeer = '127.0.0.1:7400'\nclient = '127.0.0.1:7379'\n";
    let cases = [
        (format!("copys = 3\n{cell}"), "copys"),
        (format!("horizon = 'soon'\n{cell}"), "horizon"),
        (format!("{cell}[[user]]\nname = 'clerk'\npassword = 'x'\nrules = '+@raed'"), "@raed"),
        (cell.replace("core", "cloud"), "cloud"),
        (cell.replace("127.0.0.1:7379", "192.0.2.1:7379"), "password"),
        (cell.replace("peer = '127.0.0.1:7400'", ""), "peer"),
    ];
    for (text, cause) in cases {
        fs::write(&file, text)?;
        let message = complaint(&["provision", "--out", &out.to_string_lossy()], &file).await?;
        assert!(message.contains(cause), "{message}");
        assert!(!out.exists());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_in_use_is_named_and_the_cell_starts_once_it_is_free() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 0)).await?;
    let address = cluster.address("core-1")?;
    let squatter = TcpListener::bind(address)?;
    let message = complaint(&["serve", "--dir"], &cluster.folder("core-1")).await?;
    assert!(message.contains(&address.to_string()) && message.contains("in use"), "{message}");
    drop(squatter);
    cluster.serve_all().await?;
    assert_eq!(cluster.run("core-1", "INCR visits").await?, "1");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_in_use_is_named_and_its_cell_goes_on() -> Result<()> {
    let cluster = start(1, 0).await?;
    cluster.run("core-1", "INCR visits").await?;
    let folder = cluster.folder("core-1");
    let message = complaint(&["serve", "--dir"], &folder).await?;
    assert!(message.contains(&*folder.to_string_lossy()) && message.contains("in use"), "{message}");
    assert_eq!(cluster.run("core-1", "INCR visits").await?, "2");
    Ok(())
}
