# Relays do not make way for greetings that fail

## The problem
A swarm case had a late record in about one seed of 30, at a first meeting over a link that loses 60% of its frames in bursts. Two common neighbours had clean links to both nodes.

A listener can use no frame of a boot until its greeting is answered. While a record waits for that, both nodes tell bulk and relayed parts to make way. So the
relays, which alone could have been in time, stayed silent for 700 ms.

## What was tried
The meeting was cut out as a scenario of 12 s, and played on 800 seeds.

| design | late |
| --- | --- |
| As it was | 9 |
| Greetings leave outside their slots after 150 ms | 19 |
| A link that returns is taken to be poor at first | 7 |
| Both, after 150 ms and after 30 ms | 18, 12 |
| **A relay that overhears the unanswered greetings passes small parts on as help** | **0** |

I first guessed that there were too few greetings. More did not help. A trace of the relays then showed the pause.

Help only rides in frames that leave anyway, and begins after a meeting's usual length. A throng is left out, since its greetings take long without any loss.
