//! `MESH ONCE`: whose a token is, and what it stands for.

use anyhow::Result;
use cellmesh_harness::{CellPlan, Cluster};

use crate::plan;

const MISUSED: &str = "ERR this token was used for another command";

#[tokio::test(flavor = "multi_thread")]
async fn a_used_token_with_another_command_is_refused_and_writes_nothing() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{own}"]))).await?;
    cluster.wait_until_caught_up().await?;
    // Each pair of ways: run at the ship, and forwarded.
    for (token, first, second) in [("a", "{own}", "{own}"), ("b", "{own}", ""), ("c", "", "{own}"), ("d", "", "")] {
        let (rice, oil) = (format!("{first}rice-{token}"), format!("{second}oil-{token}"));
        assert_eq!(cluster.run("ship", format!("MESH ONCE {token} DECRBY {rice} 40")).await?, "-40");
        let mut client = cluster.connect("ship").await?;
        for other in [format!("DECRBY {oil} 40"), format!("DECRBY {rice} 7"), format!("INCRBY {rice} 40")] {
            assert_eq!(client.show(format!("MESH ONCE {token} {other}")).await?, MISUSED);
        }
        client.pipeline(&["MULTI".into(), format!("DECRBY {rice} 40").into()]).await?;
        assert_eq!(client.show(format!("MESH ONCE {token} EXEC")).await?, MISUSED);
        assert_eq!(client.show(format!("mesh once {token} decrby {rice} 40")).await?, "-40");
        assert_eq!(client.show(format!("MGET {rice} {oil}")).await?, "[-40, nil]");
    }
    Ok(())
}
