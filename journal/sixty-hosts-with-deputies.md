# Sixty hosts with deputies

## The questions

Deputies have run in the simulator and beside stand-ins, but never as real processes on hosts of their own.

1. Can a deputy with one core watch its cell and pass on its messages, beside its own work? What happens when deputies lose power with their rack?
2. What do the leader's packets and a host's sockets come to? That is the baseline for 300 hosts.
3. Where does the time go on hosts with one core, after a rack's loss and after a blackout? One machine cannot show that, since its hosts share their cores and their memory.

Three cells are the fewest in which a deputy's loss leaves others working. That takes 60 hosts and two generators: 114 cores for about half an hour.
